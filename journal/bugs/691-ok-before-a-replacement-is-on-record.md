# Bug 691: health is `ok` before the epoch records that a replaced or removed node has been done without

Status: fixed.

## How it showed

An attack on [bug 128](128-old-roster-after-removal.md)'s fix found it, on real processes. One keeper was reinstalled, and a write was saved as soon as health was `ok`. That keeper was then lost, and the other two were restored from backups.
After `member remove --yes` the disk was served as of the backups, with no salvage, and the write read as zeros. It takes three losses, within 2 s of that `ok`.

## Cause

A roster is known to be old only once the epoch's losses have been emptied. [Bug 127](127-keeper-restored-long-ago.md)'s fix held `ok` back until then, but looked the lost folders up among the members, where a replaced or removed node no longer is.

## Fix

Health isn't `ok` while the epoch lists any lost folder (`unrecorded_repair`).

## Cost

`ok` comes up to 2 s later after a reinstallation or a removal. No format or protocol changed.

## Tests

`a_roster_is_known_to_be_old_from_the_moment_that_health_is_ok_without_its_keeper`, in the simulator, checks the refusal and the advice, and follows it. Without the fix it read zeros.

## Attack

A tester ran the original case again on real processes, with both ways of restoring. The disk was not served, and `status` asked for `accept-loss`.
Health still became `ok` after a reinstallation, also beside a node in maintenance, after a drain and a removal, after a rejoin, and after removals down to three hosts. After a removal that took about 2 s. Nothing was found.
