# Bug 840: a VM that was saved after the backups runs on the restored disk

Status: open.

Known issue: if the whole cluster is restored from backups that were made while a vhost-user VM ran, and that VM was saved later without having been paused in between, the saved VM can be restored and isn't refused, though its disk lacks its last writes. Discard saved VMs that are newer than the backups.

## How it showed

By reading, when [the last writer](../part-tokens.md#saved-guests) replaced hand-overs. fa0616ac refused such a guest, since the backups lacked its hand-over. Over NBD it has never been refused.

## Cause

A saved guest carries the number that its relay's writes left on the disk. The relay keeps one number from a start of its guest to the next stop, so the backups can have the same number with fewer of those writes.

## Why it isn't fixed

Nothing was built. These were thought about:

- *Change the number whenever the log may have gone back.* A power cut looks the same, and so does a reboot of every host. Then no VM that was saved for that reboot could be restored.
- *Commit a record at each stop.* That is the hand-over, and a save would again wait for the node ([bug 730](730-save-in-an-outage.md)).
- *Try for such a record, and go on without it after a moment.* That would leave only saves that were made in an outage. It needs a record that sets the last writer with no write, and a relay that stamps the new number only if it has heard back. It is the one to try.

## Tests

`a_guest_that_was_saved_after_the_backups_does_not_fit_the_restored_disk` is expected to fail.
