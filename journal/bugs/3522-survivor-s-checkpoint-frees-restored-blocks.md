# Bug 3522: the checkpoint of a node that runs on through a restore has restored blocks freed

Status: fixed.

## How it showed

With [bug 3520](3520-survivor-seats-restored-keepers.md) mended, its tests still lost data whenever the undone writes had been written back, even if the survivor was emptied. [Bug 1728](1728-later-folder-is-taken-up.md)'s tests of a running node had left them in the log.

## Cause

Audits free by any one seated keeper's checkpoint. Since [bug 2272](2272-undone-mark-frees-restored-blocks.md), a keeper rules out a restore once after each start. The survivor had done so before the restore, so its undone checkpoint proved the restored blocks dead. That page had noted the gap, and bug 1728 was closed without it.

## Fix

1. A node that has started behind its anchor, or whose reboot no epoch lists yet, looks at all the log's keepers before it believes a mark. It takes one only from a trusted seat, and only if fewer than three seats have failed to answer as themselves. That costs it a poll and a second read for each mark. Behind an anchor it lasts until the process ends.
2. A keeper asks the other seats again whenever the epoch shows three of them in other incarnations, or down. That covers restored hosts that are listed, and don't know of their restore.
3. It also asks once in each era. The second rule missed keepers that were yet to start, and yet to be marked down, and no restored host is listed without a new era. That costs five calls for each audited log after a power cut.

The first draft went by the anchor alone. But two hosts that kept no busy log were restored with no word from their anchors, and the test with a drain still lost blocks.

| Option | |
|---|---|
| Only the second rule | Only thought through. Restored holders audit at once, and no epoch lists them until the voters are confirmed. |
| A proof for each epoch, and no audits by unlisted holders | Only thought through. It is one rule and not two, but costs five calls for each log and epoch in every cluster. |

With bug 3520's rule, the first draft changed the traces of 5 seeds of 24, and the fix changes 19.

The model `late_writers` has a counterexample without the first rule, and another without the third. It leaves out anchors and the second rule, which only add to those. That one still counts where three voters run on, and so begin no era.

## Tests

`left_out::the_checkpoint_of_a_node_that_never_stopped_frees_no_restored_block`, with and without a reboot of the restored hosts, and three of bug 3520's tests. The log's `the_checkpoint_of_a_keeper_that_never_stopped_is_not_read_in_a_later_era` is the third rule's.
