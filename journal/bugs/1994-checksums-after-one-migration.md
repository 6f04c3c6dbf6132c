# Bug 1994: an emulated guest failed its checksums after one migration in 427

Status: open.

Harm: data.

Known issue: Once in 427 live migrations, an emulated vhost-user guest failed its own checksums afterwards. The cause is unknown, so there is no workaround. QEMU 7.2's emulator has also lost a page without Kelpie. Every page of memory was right in 290 more migrations, and in over 1,100 with the emulated CPU halted. No test repeats it.

## How it showed

In [a long run of migrations](../migrations.md) under faults. Separately, `a_guest_cannot_leave_once_its_relay_and_its_node_have_been_killed` once failed in CI, and its output wasn't kept.

## Cause

Unknown. [The emulator](../emulated-guests.md#a-write-that-a-migration-loses) is the likeliest.

## Fix

None, since that run left no evidence. A repeat would say which it was:

- Every page of a guest's memory is compared with its source's before it runs. A wrong one is the emulator's, and is left to the guest's own checks, only if no relay has had it in its page tables. Any other fails the test, even if the emulator lost it.
- A bad file is read again past the guest's cache, which tells its memory from its disk.

The comparison is in the tests whose migrations are allowed only a short pause, and so take several rounds.

## The relay's log, by itself

With the emulated CPU halted, no page has an excuse. A script drove the disk through QEMU's test protocol in 1,106 migrations, with 6,953 readings of the log and 2.2 million reads, and no page was wrong.
`every_page_that_a_relay_writes_during_a_migration_arrives_and_so_does_its_stamp_page` now does that, and compares all of memory. It passed 40 migrations under 7.2.22.
It finds a planted byte. With a relay that left each read's last 512 bytes and its stamp page unlogged, its first migration had 15 wrong pages, 3 of them the stamp's.

The relay's logging was then read beside QEMU 7.2's reading of it:

| Suspect | Finding |
|---|---|
| A page that is marked before it is written | Each mark follows its write. A read's buffer is marked when it is answered, so also if logging began midway. |
| A read that is sent again after its node's restart | It fills the whole buffer again, before the one answer. |
| Answers as a ring stops | The used ring is marked in the turn that answers, before QEMU is told that it has stopped. |
| Rings that start before QEMU sends the log | They take no request until it comes. A write meanwhile has all of memory marked. |
| The stamp page, which is in no region if there is a display | QEMU takes the log in words of 256 KiB, and low memory's last word covers it. The test and a constant's assertion now pin that. |
| A read that fails after part of its data has come | **It was unlogged,** so its buffer could differ at the destination. That is fixed, in `the_buffer_of_a_read_that_fails_is_logged`. It isn't this bug, whose guest had no I/O error. |

So the cause is still unknown. None of this sees the emulated CPU's own stores.

## Tests

`a_wrong_page_is_excused_only_if_no_relay_has_touched_it` tries that judge. These runs of the tests of `scripts/migrations` had the release binary from before bug 2540's fix, on an overloaded machine. No page or file was wrong in any.

| QEMU | Disks | Migrations | Saves and restores | Reboots |
|---|---|--:|--:|--:|
| 7.2.22 | vhost-user | 120 | 24 | 12 |
| 7.2.22 | NBD | 50 | 10 | 5 |
| 7.2.22 | plain files | 140 | | |
| 10.0.2 | vhost-user | 70 | 14 | 7 |
| 10.0.2 | NBD | 50 | 10 | 5 |
| 10.0.2 | plain files | 60 | | |

The release binary of 05781b6d then made 100 migrations, 20 saves and restores and 10 reboots over each protocol, under 7.2.22 and as overloaded. All finished, with no wrong page or file.

A guess was that the emulator loses a write when it reads its dirty bitmap. So a busy guest with no disk was migrated 322 times under 7.2.22 and 265 under 10.0.2, with 9,281 such readings. No page was wrong there either, so these runs neither blame the emulator nor clear it.
The test that failed in CI passed ten more times.
