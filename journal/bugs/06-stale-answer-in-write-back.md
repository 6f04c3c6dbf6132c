# Bug 6: a checkpoint counts a copy that was lost while write-back waited

Status: fixed.

## How it showed

On three hosts, a gateway's large packets were lost for a minute, so only its own store took a write-back. It then lost a drive, and fetched the old version from the others. When the link was mended they stored the change, and the log was trimmed. Health was `ok` with two copies.

## Cause

Write-back never looked at an answer again. A lost drive didn't show in any partition's circumstances, so nobody compared afterwards. Only a second announcement after 3 s covered the race.

## Fix

A node's report of lost copies now counts up `damage_reports` in its entry in the epoch. With its life, that makes its *store version*.

- Write-back and staging forget an answer once they have an epoch in which its node's store version differs, or the node is out or gone.
- Holders compare a partition when the store version of one of its first five changes, and after any merge from another epoch than theirs. That covers a gateway which finishes before it has the epoch.
- Health isn't `ok` until the loss is in an epoch, every node has that, and the comparing has ended. So the epoch may be as late as it likes, and the timer is gone.

Forgetting all answers at any new epoch would have missed the case where agreement is halted.

## Cost

A report of damage makes the node's neighbours compare the digests of all the partitions that they share with it, as a restart does. While agreement is halted, a change that was under way when a drive died may keep two copies, with health `degraded`. Format and protocol: four more bytes for each member in the epoch.

## Tests

`copies::stale_answers` in the simulator: with epochs, with agreement halted, and with recovery paused. All three fail without the fix, and the control passes. The objects' model now lets health return to `ok`, and is unsafe without the rule `AnswersEndWithLoss`. The original script on real processes no longer shows the bug. Since the fix for bug 2, its last step also takes `kelpie cluster confirm-voter`.

## Attack

A review found bug 125, a moment of `ok` just after the report. It also ran two new cases in `copies::stale_answers`. A drive that is rolled back under its node loses nothing. A holder that restarts while a write is staged sends that write through the log, and that test fails without the change to staging.

It read, and didn't run, two more. An epoch that comes between write-back and its checkpoint makes the holders compare. A report that is lost with a restart is made up for by the new life, which has the same effects. The model's old scenarios are unchanged, since without clearings it counts losses as before.

A status is no snapshot, so a gateway that both ends a write-back and gets the epoch during one could leave the holders comparing just after an `ok`: [bug 152](152-ok-on-reports-from-before-the-epoch.md).
