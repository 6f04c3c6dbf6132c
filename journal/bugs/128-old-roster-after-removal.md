# Bug 128: removing the nodes that a disk waits for has it served as of a backup, with no salvage

Status: fixed.

## How it showed

In a review of the fix of bug 1. In that bug's state, the disk waited for the only node that had its log. `member remove --yes` warned that the disk would stop. Instead it was served, and a saved write read as zeros.

## Cause

The stakes could tell that the roster was an old one, since it named a node that had been replaced before health was last ok. The takeover didn't look.

## Fix

Both now use `Roster::is_known_to_be_old`. If the newest roster that can be heard names a node that is `out`, removed or replaced, and health has since been ok without it, no weak takeover goes on. `status` asks for `accept-loss`, whose salvage is on record.

## Cost

That command, beyond two losses. It is also needed if health was ok while all of a log's keepers were `out`, which takes `dismiss-loss` or a deleted disk that clones still need, and a weak takeover is needed when they return.

## Tests

`old_sets::a_roster_that_is_known_to_be_old_is_served_only_by_a_salvage`, in the simulator, checks the refusal and the advice, and follows it. Without the fix it read zeros.

## Attack

A tester ran the case on six real nodes, restoring by copying and in place. After the removal the disk was refused until `accept-loss`, and `dismiss-loss` and a restart didn't change that. With the awaited node resumed instead, all read right.

The tester also found a gap, in both of two runs. If the later faults come just as health is `ok` after the reinstallation, the epoch's losses haven't been emptied yet, which takes up to 2 s. The removal still needs `--yes`, but the disk is then served as of the backups, with no salvage.
Six seconds later it is refused. [Bug 127](127-keeper-restored-long-ago.md)'s fix holds `ok` back only for a node that is `out`, and not for one that was replaced or removed. It takes three losses. That is [bug 691](691-ok-before-a-replacement-is-on-record.md).
