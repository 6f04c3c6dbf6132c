# Bug 25: a restart of the source's node leaves the reads that it had answered out of the migration

Status: fixed.

QEMU's back end is now [the relay](../relay.md), which outlives the node and never hangs up, so QEMU never drops a log of pages. If the relay itself dies, QEMU blocks before the copy can end.
Tests: `a_guest_that_is_saved_as_it_runs_and_restored_while_its_node_is_away_each_time_has_all_that_it_read`, `a_guest_that_reads_and_resets_its_device_while_it_migrates_has_every_page_even_if_its_node_was_lost`, and `guests/relays.rs`.
There is no hand-over any more, so a prompt `detach` of a paused guest's source strands nothing: `a_guest_that_is_left_paused_after_its_migration_outlives_a_crash_of_its_new_node` does just that.

The rest of this page describes the code before that, in which the node itself served vhost-user. All that it says is left has gone with that code, and none of its tests is still expected to fail.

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
- A QEMU that restores a saved VM looks like one that boots. So [bug 362](362-suspended-guest-lacks-pages.md)'s record is also made when a guest reads while it is *saved*, which is when its reservation has one part.
  Until a hand-over shows that QEMU has had those pages, every new QEMU is then tethered and held, at the same node too. The QEMU that was being saved may carry on, and reboot.
  If the reservation ends meanwhile, `attach` is refused without `--force`, and says to discard the saved state, as after [lost writes](112-suspended-guest-moves.md). So is a clone's, if its snapshot was taken meanwhile.
- The operator may force that `attach`, and restore the state all the same. So new QEMUs stay tethered until a device has started. One that boots is let in, and a guest that arrives is held as before, even if its node is away.
- An idle guest's rings would look the same at a later hand-over. So each start and stop puts a random number in each used ring, which the hand-over covers.

## Cost

After a restart QEMU sends all memory again: 464 MiB in the original case, against 244. Every migration's pause is longer by two commits.

Any restart of the destination's node, from its QEMU's start until the guest has been let in, now fails a reserved disk's migration, with every QEMU ([bug 111](111-restart-strands-a-migration.md)). The node's next process reports it as `stranded_at`.
A clean stop, after its wait of 10 s, blocks that QEMU at once, so the guest mostly runs on at the source. After a crash the guest is paused from the end of the copying until the operator acts.
A device that is stopped when its guest arrives, as a paused guest's is, is exposed in the same way until the source is detached. QEMU 7.2 then takes the hang-up for a restart ([bug 360](360-paused-migration-misses-restarts.md)).
A VM with a bare name ([bug 295](295-bare-name-blocks-migration.md)) or a snapshot ([bug 113](113-snapshot-blocks-migration.md)) over vhost-user can't be migrated or saved, and none can migrate to a QEMU before 7.2.
The note beside a socket has a new field.

A guest's first read in a live save waits for one commit, and a doubt has a new field. If such a save is cancelled or cut short, and that run of the device ends without a hand-over, as when its node restarts or its QEMU is killed,
the VM's next boot in a new QEMU is held and reported, and needs `attach --force`. A migration whose destination is detached while QEMU is still copying counts as a save.
A clone of a snapshot that was taken during a live save needs `attach --force` once, even if that save ended well.

After the forced `attach` that ends such a doubt, a restart of the node blocks a QEMU that has yet to start its device, and one before 7.2 fails to start. A second `attach --force` ends both. Format: one more flag in the device's state.

## Tests

`a_page_that_was_written_before_a_restart_is_in_the_log_that_follows`, `a_guest_is_handed_over_only_once_qemu_has_read_the_log_of_pages` and `a_guest_that_left_while_its_node_was_away_does_not_fit_a_later_hand_over` fail without the fix.
`a_guest_does_not_run_until_it_has_been_handed_over` fails without the held answer. The second and third also fail with only the wait for the log and the random number taken out.

`a_guest_that_moves_while_both_nodes_are_away_does_not_run` failed without the tether. It now also checks the report, follows its advice, migrates again and checks every file.
`a_stop_of_the_destinations_node_stalls_a_migration_while_the_guest_still_runs_at_the_source`, `a_paused_guest_that_has_migrated_outlives_a_crash_of_its_new_node` and `a_guest_that_is_left_paused_after_its_migration_...` hold its limits.

`a_guest_that_was_paused_when_its_destination_started_does_not_run_there_while_both_nodes_are_away` and `a_bare_names_guest_has_every_answered_write_after_a_crash_and_cannot_migrate` have real guests, and fail without their fixes.
`migration_is_offered_neither_under_a_bare_name_nor_with_a_snapshot` and `a_qemu_that_cannot_be_held_is_refused_only_at_a_migrations_destination` use the test driver. No real QEMU before 7.2 was tried.
The audit's own client now asks for the status, as QEMU 7.2 does, or it would be refused too.

`a_guest_that_is_saved_as_it_runs_and_suspends_while_its_node_is_away_is_not_served` (the test driver; found by a review of bug 362's fix) and `a_guest_that_is_saved_as_it_runs_and_restored_while_its_node_is_away_each_time_does_not_run` (a real guest) were expected failures.
The second now reads during the save, since a guest that was given no data lacks none. It checks the report, and boots the VM as advised. A unit test has the rules for a save.
`after_a_save_that_may_lack_pages_only_a_forced_attach_reserves_the_disk_or_its_clone` is in the simulator, with a save that is seen through as its control. All four fail if a save raises no doubt at its own node.

`a_guest_that_is_saved_without_its_pages_does_not_run_under_a_new_reservation` (a real guest) was the next expected failure. It and `after_a_save_that_may_lack_pages_qemus_are_tethered_until_one_boots_or_attach_is_forced_again` fail if the forced `attach` ends the tethering.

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

A tester attacked the rule for a live save with real guests under QEMU 7.2, mostly once in each way, and got no guest to run without its pages. A save that ended with the node dead was held on restore: at that node after the original had carried on and rebooted, and at another that `migrate` had given the disk.
`attach` was then refused, even after a rollback. Nothing was held or refused in sixteen live saves that were resumed at once, in restores at the same node and at another, or in migrations there and back. After a cancelled save, a VM booted again if it had been paused, rebooted, powered off or ended with SIGTERM.

The cost is wider than is said above. With no fault, a clone of a snapshot that is taken *after* a cancelled save needs `--force` too, until the guest is paused or rebooted. Once its node has been restarted cleanly, a pause no longer helps.
`attach` at another node then advised discarding a later save of the paused guest, which was sound, and restored correctly after `--force`. The changed tests were only read, and are no less strict.

A tester attacked the tether that outlasts a forced `attach`, with a real guest whose save had ended while its node was dead. It was restored four times in a row: with the node there, and with it killed, then after a `detach` and a plain `attach` elsewhere, and after a `migrate`.
It was held and reported each time. Before the fix it ran in the last three. A VM then booted, and outlasted a restart of its node. A clone and a suspended guest weren't tried.
Since [bug 640](640-cancelled-migration-leaves-a-doubt.md)'s fix, the costs of a cancelled save that the last tester found are gone: neither the clone nor the `attach` elsewhere needed `--force`.

The changed test was only read. It took 2 s of silence for a held guest, where it had waited 90 s, so on a busy machine a slow QEMU could pass for one. It now asks QEMU again once the guest has been reported as stranded.

## What was tried

Every QEMU of a bare name was given a tether, since nothing tells a destination from one that is about to boot. A real guest then didn't run when it moved with both nodes away. But a guest that was left paused after its migration was lost
to one clean restart of its node: its QEMU blocked when it was resumed. Without the tether it ran, and met only [bug 54](54-restart-during-a-reboot.md). A reserved disk's is freed when its source is detached, and a bare name has no such word that the migration is over. Nor is there a note by which to report one.
The same holds for a snapshot, whose log knows even less.

## What is left

The doubt about a save ends with `attach --force`, which is the operator's word that the saved state has been discarded. Something must end it, or the disk could never boot a VM again. After that, a QEMU that restores a suspended guest sends just what one that boots does,
[as in bug 112](112-suspended-guest-moves.md). No refusal of restored state can end that: used rings are refused already, and a suspended guest shows none.
Any other guest is held, unless its node is away as it arrives and its QEMU has no tether: on a clone, which isn't told the reason for its parent's doubt, after a second forced `attach`, or once another VM has booted.
By reading, the same goes for a VM that is saved while its reservation has two parts and is restored at the source, for a bad save that is restored after a later good one, and for a `writethrough` disk whose salvage has lost the record. A guest that has unloaded its driver is [bug 550](550-unbound-guest-lacks-pages.md).
What was tried for that was aimed at all of these, and failed. A VM that was paused for its save lacks no pages.

`a_suspended_guest_that_was_saved_without_its_pages_does_not_wake_under_a_new_reservation` is expected to fail. Once in 44 runs of a forerunner of the real guest's test, the restored QEMU ended without a word before it could be asked whether its guest ran.
The likeliest cause, though it wasn't shown, is that the guest lacked pages and crashed at once. So it is now restored paused, and judged by QEMU's answer to `cont`.

By reading, a QEMU that was let go within 2 s of its node's crash, and takes over 3 s to reconnect, is wrongly reported as stranded until it has.

By QEMU 7.2's source, the source's node can't leave the guest in a state that won't load. On a hang-up QEMU takes the ring's index from the guest's own used ring and sends that page again, so the two always agree; a bad available index only marks the device as broken.

QEMU waits only while something holds the other end of its connection, and a new process can't take a descriptor back from QEMU without the right to trace it. So to have both the guard and the restart, a process that outlives the node
would have to keep that end, as systemd's store of descriptors can. That hasn't been tried.
