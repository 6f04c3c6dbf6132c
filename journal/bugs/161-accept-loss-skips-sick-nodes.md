# Bug 161: `accept-loss` succeeds, and leaves a disk stopped whose last keeper is sick

Status: fixed.

## How it showed

From a lead, in the simulator. Four of a disk's keepers were lost, and no data got through to the fifth. `accept-loss` reported success, and the disk stayed stopped after that node was cured.

## Cause

Each member is asked to salvage the logs that it keeps, and says how many are left. Sick members weren't asked, so their logs weren't counted.

## Fix

They are asked too, after the others. If one is left with a log, the outcome is unknown, `status` names the sick node, and the command can be repeated.

The same lead asked about two hosts being left, when nothing can commit. Success is true then: the salvage has stored its roster, and an ordinary takeover finishes it once there is a third host,
with no second command. `salvage::unfinished::a_new_disk_is_blank_after_a_salvage_that_could_not_finish` shows that, and [bug 163](163-salvaged-roster-taken-for-old.md) was the exception.

## Cost

`accept-loss` may take longer, or end with an unknown outcome, while a sick node keeps a stranded log.

## Tests

`salvage::given_up::accept_loss_is_not_done_while_a_log_is_left_on_a_sick_node` failed without the fix.

A nearby lead was that deleting a stopped disk had no test of a clone whose name a salvage has lost. `losses::a_stopped_image_is_not_deleted_from_under_a_clone_whose_name_went` is that test, and needed no fix.

## Attack

A review read it, and found nothing. Nothing more was run.
