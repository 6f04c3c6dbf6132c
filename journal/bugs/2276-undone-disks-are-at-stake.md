# Bug 2276: `member remove` warns of nameless disks that a restore has undone

Status: open.

Harm: report.

Known issue: If a host was kept on a folder from after a restored backup, `member remove` after a power cut can ask for `--yes` because of nameless disks that the restore undid. Empty that host once health is `ok`.

## How it showed

In 9 of the first 110 or so seeds of `--restores` once some ended with the removal of two hosts. Each had kept a later folder of the restored epoch.

## Cause

That folder has the logs of disks that were made after the backup. Their keeper sets them aside, since nothing proves that they may be freed. A removal judges every log that any node has, and these have too few keepers.

## Fix

None was built. A removal could pass over ids that the catalog never issued. But after backups that were made host by host, such a disk can be real, and the hosts that are leaving can have the rest of its log.
It would take a stored note that the log was set aside with every member heard.

## Tests

`left_out::a_removal_does_not_warn_of_the_undone_disks_on_a_later_folder` is expected to fail. `--restores` allows a nameless disk there only if a stray was kept.
