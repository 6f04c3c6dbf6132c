# Bug 2276: `member remove` warns of nameless disks that a restore has undone

Status: fixed.

## How it showed

In 9 of the first 110 or so seeds of `--restores` once some ended with the removal of two hosts. Each had kept a later folder of the restored epoch.

## Cause

That folder has the logs of disks that were made after the backup. Their keeper sets them aside, since nothing proves that they may be freed. A removal judges every log that any node has, and these have too few keepers.

## Fix

A removal could pass over ids that the catalog never issued. But after backups that were made host by host, such a disk can be real, and the hosts that are leaving can have the rest of its log.
Instead a node stores which logs it has set aside with every member heard, in the file `undone-logs`, and leaves them out of its holdings while their rosters and checkpoints are unchanged.
Nothing else reads that file, so its loss only brings the warning back.

## Tests

`left_out::a_removal_does_not_warn_of_the_undone_disks_on_a_later_folder` was its expected failure. `--restores` no longer allows a nameless disk there.
