# Bug 125: health is `ok` for a moment with two copies, just after a lost drive is reported

Status: fixed.

## How it showed

A review of bug 6's fix. Write-back had ended on a stale answer while agreement was halted. Then agreement went on, and a status was asked for every millisecond, with messages between threads held up for as much as 200 ms. In 2 seeds of 100, some said `ok` in the old epoch.

## Cause

A node stopped saying that it had unreported damage once the epoch was agreed. But the rest of its report came from its holder's thread, and could still speak for the epoch before. So it agreed with the other nodes', which had yet to compare.

## Fix

The damage counts as unreported in any report that speaks for an epoch before the one that shows it (`node/report.rs`).

## Cost

None.

## Tests

`copies::stale_answers::health_is_not_ok_between_the_report_of_a_loss_and_the_comparing` in the simulator. Without the fix, two of its 60 seeds failed. Which seeds hit that instant changes with the simulator's schedule.

## Attack

A tester killed a drive of a real node eight times with recovery paused, in some rounds while agreement was halted or the gateway's large packets were lost, and asked two nodes for some 12,000 statuses.
None said `ok` while agreement was halted or just after. In two rounds without a halt some did. In the one that was timed, that ended 5.4 s after the drive's death. About 100 statuses a second could miss the bug's instant.

By reading, the request returns only once the node's own ledger has its receipt, so the epoch that it notes isn't too early. Nothing was found.
