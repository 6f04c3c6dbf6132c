# Bug 25: a restart of the source's node leaves the reads that it had answered out of the migration

Status: partly fixed.

Known issue: if a vhost-user VM is saved to a file without being paused first, and its node is away both when that save ends and when a restore of it ends, the guest runs. It has no disk, but some of its memory may be stale. If it suspended while its node was away during that save, it is run and served with such memory in any case. Pause a VM before you save it, as `virsh save` does.

## How it showed

A guest read a file during a migration, and its node then restarted. At the destination the cached file held other pages' old bytes, which the guest wrote back.

## Cause

On a hang-up QEMU drops the log of written pages unread, and gives the next session a blank one.

## Fix

- A log that comes after logging has begun gets all of the guest's memory marked (`vhost/memory.rs`).
- If the node isn't back by the end, there is no hand-over, and the destination serves nothing ([bug 23](23-migration-repeats-a-write.md)). A hand-over waits until QEMU has cleared the log.
- Serving nothing wasn't enough. With only that, a guest whose source's node was killed at random ran on at the destination, and failed one of its own checks of its files. So the node now offers the status messages, and holds back its answer to the one that QEMU sends before it runs the guest (`vhost/status.rs`).
  QEMU before 7.2 doesn't send it, so the node hangs up on one that makes its device at a migration's destination, and logs why. That QEMU then fails to start.
- QEMU also runs the guest if its back end hangs up. So the first bytes of a held answer carry the node's own end of the connection, which QEMU keeps. The connection then outlives the node, and QEMU waits until it is killed.
- A QEMU that has no connection when its guest arrives asks nobody. So a reserved disk's destination is given the node's end of the connection already as it makes its device (`vhost/tether.rs`).
  QEMU drops that when it is sent the in-flight records, so a second copy waits on its socket for notices until the start is over. Every QEMU that makes its device at a destination gets one, even if the guest is paused, rebooting or yet to use its disk, since it may run before it leaves. A guest that has been let in never has one.
  If the device is still stopped when the source is detached, the node hangs up, so that a VM that stays paused isn't lost to a later restart.
- A bare name or a snapshot [can't be tethered](#what-was-tried), so it isn't offered the log of pages, and QEMU refuses to migrate or save its VM (`vhost/config.rs`).
- An idle guest's rings would look the same at a later hand-over. So each start and stop puts a random number in each used ring, which the hand-over covers.

## Cost

After a restart QEMU sends all memory again: 464 MiB in the original case, against 244. Every migration's pause is longer by two commits.

Any restart of the destination's node, from its QEMU's start until the guest has been let in, now fails a reserved disk's migration, with every QEMU ([bug 111](111-restart-strands-a-migration.md)). The node's next process reports it as `stranded_at`.
A clean stop, after its wait of 10 s, blocks that QEMU at once, so the guest mostly runs on at the source. After a crash the guest is paused from the end of the copying until the operator acts.
A device that is stopped when its guest arrives, as a paused guest's is, is exposed in the same way until the source is detached. QEMU 7.2 then takes the hang-up for a restart ([bug 360](360-paused-migration-misses-restarts.md)).
A VM with a bare name ([bug 295](295-bare-name-blocks-migration.md)) or a snapshot ([bug 113](113-snapshot-blocks-migration.md)) over vhost-user can't be migrated or saved, and none can migrate to a QEMU before 7.2.
The note beside a socket has a new field.

## Tests

`a_page_that_was_written_before_a_restart_is_in_the_log_that_follows`, `a_guest_is_handed_over_only_once_qemu_has_read_the_log_of_pages` and `a_guest_that_left_while_its_node_was_away_does_not_fit_a_later_hand_over` fail without the fix.
`a_guest_does_not_run_until_it_has_been_handed_over` fails without the held answer. The second and third also fail with only the wait for the log and the random number taken out.

`a_guest_that_moves_while_both_nodes_are_away_does_not_run` failed without the tether. It now also checks the report, follows its advice, migrates again and checks every file.
`a_stop_of_the_destinations_node_stalls_a_migration_while_the_guest_still_runs_at_the_source`, `a_paused_guest_that_has_migrated_outlives_a_crash_of_its_new_node` and `a_guest_that_is_left_paused_after_its_migration_...` hold its limits.

`a_guest_that_was_paused_when_its_destination_started_does_not_run_there_while_both_nodes_are_away` and `a_bare_names_guest_has_every_answered_write_after_a_crash_and_cannot_migrate` have real guests, and fail without their fixes.
`migration_is_offered_neither_under_a_bare_name_nor_with_a_snapshot` and `a_qemu_that_cannot_be_held_is_refused_only_at_a_migrations_destination` use the test driver. No real QEMU before 7.2 was tried.
The audit's own client now asks for the status, as QEMU 7.2 does, or it would be refused too.

In the original case the file is right at the destination if the node is back. If it is away, the guest never runs there, and the file is right when the guest is resumed at the source.

## Attack

A review stopped the destination's node while it held a real guest, and QEMU ran the guest. `a_stranded_guest_does_not_run_when_the_destinations_node_stops` showed that, and now passes, as does `..._dies`.
It also read the log's handling with several devices, a cancelled migration and a resized log, and found nothing.

A second review found that many rings got no random number ([bug 206](206-ring-without-its-random-number.md)), and that a guest which was held for ever couldn't always be resumed at its source ([bug 207](207-guest-lost-at-both-ends.md)).

A third review attacked the tether. It showed that tethers could pile up unread ([bug 250](250-unread-tethers-pile-up.md)). It read that a wrong report of a stranded guest outlasted that guest's reconnection, with the advice to kill it.
Any start of the device at that node now withdraws the report (`a_guest_that_is_served_at_its_destination_is_no_longer_reported_as_stranded_there`, a unit test that fails without that; no real guest was made to show it).
It read when a tether is tied and cut, and found no way to give one to a guest that has been let in. Its two suspicions became [bug 297](297-held-guest-writes-another-disk.md) and [bug 299](299-blocked-qemu-unreported.md).
Of the two tests of a crash of the destination's node, one now checks the report, its advice and every file, and the other is an expected failure of bug 111, which is the tether's real cost.

A fourth review ran real guests whose device is stopped as they arrive. The hang-up that frees them had made two new bugs, [360](360-paused-migration-misses-restarts.md) and [361](361-freed-qemu-gets-errors.md), and a guest that suspends gets round the hand-over ([bug 362](362-suspended-guest-lacks-pages.md)).
It took the new rules out, and the driver's tests failed, except that of a QEMU which can't be held: the driver took an answer with a tether for a refusal. That test now reads the socket itself, and fails without its rule.

## What was tried

Every QEMU of a bare name was given a tether, since nothing tells a destination from one that is about to boot. A real guest then didn't run when it moved with both nodes away. But a guest that was left paused after its migration was lost
to one clean restart of its node: its QEMU blocked when it was resumed. Without the tether it ran, and met only [bug 54](54-restart-during-a-reboot.md). A reserved disk's is freed when its source is detached, and a bare name has no such word that the migration is over. Nor is there a note by which to report one.
The same holds for a snapshot, whose log knows even less.

## What is left

A QEMU that restores a saved VM looks like one that boots, even with a reservation. A tether for every such QEMU would lose a restored VM that stays paused, just as above. A VM that was paused for its save lacks no pages, so this matters only for one that was saved as it ran.
If that guest also suspends or unloads its driver while its node is away, it is run and served even if the node is back for the restore: [bug 362](362-suspended-guest-lacks-pages.md)'s fix holds only a migration's destination. A restore at the same node looks like the boot that follows a crash of its host.
`a_guest_that_is_saved_as_it_runs_and_suspends_while_its_node_is_away_is_not_served`, with the test driver, is expected to fail.
`a_guest_that_is_saved_as_it_runs_and_restored_while_its_node_is_away_each_time_does_not_run` is expected to fail. Once in 44 runs, the restored QEMU ended without a word before it could be asked whether its guest ran.
The likeliest cause, though it wasn't shown, is that the guest lacked pages and crashed at once. So it is now restored paused, and judged by QEMU's answer to `cont`.

By reading, a QEMU that was let go within 2 s of its node's crash, and takes over 3 s to reconnect, is wrongly reported as stranded until it has.

By QEMU 7.2's source, the source's node can't leave the guest in a state that won't load. On a hang-up QEMU takes the ring's index from the guest's own used ring and sends that page again, so the two always agree; a bad available index only marks the device as broken.

QEMU waits only while something holds the other end of its connection, and a new process can't take a descriptor back from QEMU without the right to trace it. So to have both the guard and the restart, a process that outlives the node
would have to keep that end, as systemd's store of descriptors can. That hasn't been tried.
