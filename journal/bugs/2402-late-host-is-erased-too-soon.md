# Bug 2402: a host that boots during a resume is erased before its writes are copied

Status: fixed.

## How it showed

In an outside test of resumes. Writes were saved on n0, n3 and n4, and n0 to n2 resumed. n3 and n4 booted while the tail was being copied, and n0's drive then died. About 1,100 of 3,000 writes were left (2 runs of 2).

## Cause

A writer invited keepers from the moment that it had stored its roster. An invitation erases what a keeper has of another branch, so one copy of the tail was left. The model moves a log only after its takeover has ended, and so couldn't show this.

## Fix

Until the takeover has ended, and a quorum has stored that, the writer invites no node whose seat it has excused or vacated. The exception is where its seats and the hosts that are up make fewer than three without it, since nothing could be committed otherwise.
The first fix didn't count a seat whose node was down. An outside test stopped one of the three that had resumed, and lost the writes again.

Such a keeper is back up to 2 s later than it was. And a resumed log can't be evacuated onto it from full keepers.

## Tests

`interrupted_resumes::hosts_that_boot_during_a_resume_keep_their_copies_until_it_has_ended` finds the late hosts without the log if the rule is taken out, and also with the first fix alone.
