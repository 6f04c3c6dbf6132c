# Bug 840: a VM that was saved after the backups runs on the restored disk

Status: fixed.

## How it showed

By reading, when [the last writer](../part-tokens.md#saved-guests) replaced hand-overs. A cluster is restored from backups that were made while a vhost-user VM ran, and that VM was saved later, with no pause between. It was restored, although its disk lacked its last writes.
fa0616ac refused such a guest, since the backups lacked its hand-over. Over NBD it has never been refused.

## Cause

A saved guest carried only the number that its relay's writes left on the disk. The relay keeps one number from a start of its guest to the next stop, so the backups could have the same number with fewer of those writes.

## The fix

The log counts the records of relays' writes. Each write's answer brings the committed count, and the stamp is a digest of the writer and that count. So the relay knows at any stop what the disk must hold, with no node and no timer.
It also compares the count at each new link. So a guest that *runs* while its cluster is restored now gets only errors too.

Only that was built. These were thought about:

| Option | Why not |
|---|---|
| Change the number whenever the log may have gone back | A reboot of every host looks the same, and no VM that was saved for it could be restored. |
| Commit a record at each stop | A save would again wait for the node ([bug 730](730-save-in-an-outage.md)). |
| Try for that record, and go on without it after a moment | This was the plan. But a timer would decide which saves are checked, and none that is made in an outage would be. |
| The relay counts its own answers | A write may be several records, or land twice. The log's count would run ahead, and hide a loss of that many. |
| The position of the last write, for a count | Other records come between, so the margin below would have no bound. |

A write that *failed* may land after the stop. Demanding the exact count would then refuse a healthy migration, so the disk may be up to 4,096 records ahead under the same writer. That spends 12 of the stamp's 48 bits. A ring with only 16 to spare gets no margin.

## Cost

Eight bytes on each write's answer, and a counter in each disk's state. Not measured.

## Tests

`a_guest_that_was_saved_after_the_backups_does_not_fit_the_restored_disk` in the simulator. With real relays, `a_guest_that_is_saved_even_without_its_node_is_refused_if_its_disk_has_lost_its_last_write` and `a_guest_that_runs_on_while_its_disk_goes_back_is_refused`.
A count that fell for no reason would cost a healthy VM its disk, so the swarm checks it at every reconnection.
