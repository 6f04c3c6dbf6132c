# The clients' fault tests after `writeback`, bare names and the node's own vhost-user went

A fault test's limits, timing, workload and seed are not to change. A test of something that is gone keeps its schedule and asserts the stronger outcome.
[Saving every write](no-writeback.md), URLs, a token for each part and [the relay](relay.md) changed hundreds of tests at once, so a model that wrote none of them compared them with those of fa0616ac.

Of fa0616ac's 1,896 test names, 224 were gone at 3bc92d24: 73 in the simulator, 68 in `vhost`, 47 with real nodes, 20 in the audit, 9 in `front`, 3 in `nbd` and 4 elsewhere. Twenty are of the core (salvage, stores, membership), and are not judged here.
The verdicts come from reading the differences. Only the tests that were tightened or added were run, and none was tried against a build with its rule taken out. The audit's recorder was read only in part.

## Looser than need be, and now tightened

| Test | What had been lost | Now |
|---|---|---|
| `a_crash_under_a_vhost_guest_needs_no_force_*` (four), `no_clone_needs_force_*` | They took either value of the unanswered write, even after a rollback to before it, and the clones' answered write wasn't read. | Exact values, and all clones agree with their snapshots. |
| `a_migration_that_has_begun_owes_nothing_to_its_source` | The guard that its cuts fall on both sides of the command. All 40 fell before its answer. | Six later cuts, and a guard. |
| `an_idle_disk_costs_no_message_at_all` | It had become a test of a URL, and was of a reservation. | Both. |
| `requests_wait_for_as_long_as_it_takes_*` | Two waits of 100 s had become 32 s. | Three guests wait 100 s side by side: before the disk opens, after, and half of each. |
| `vhost`'s `assert_served`, `assert_refused` and bug 296's test | Limits of 30 s and 60 s had gone, leaving the 600 s of a stuck test. | 30 s for each request. |
| `a_guest_that_arrives_while_the_destinations_node_is_away_*` | It slept for 5 s, so on a slow machine the node was back first. | The migration must end before the node returns. |
| Bug 111, the destination's crash | The crash had moved to before the ring's start. | Both moments. |
| Bug 640 | The source's node no longer stopped before the boot. | It does. |
| Bug 730 | The QEMU ended before its node stopped. | Both orders. |
| Bug 732 | A reset of the device had been put before the first request. | With and without. |
| Three tests in `sockets.rs`, and `a_guest_is_still_served_after_*` | A flush was their only proof of service, and a flush now asks nobody. | They read. |
| The catalog's `only_its_own_log_ends_a_published_disk_*` | It drew only format 9's update, which nothing sends any more. | Both kinds. |
| `a_stopped_disk_whose_listing_may_be_lost_*` | It didn't look at the disk after the refusal. | It is still listed. |

Three removed tests of what a QEMU may hand over had no successor. A relay may now take these things, so the new tests assert that a neighbour is served: 5 and 32 TiB of memory, a full pipe for interrupts, and a datagram socket for notices. The first two also assert that no relay is left.

## The expected failures

| Bug | Successor | Schedule |
|---|---|---|
| 25 | `a_guest_that_suspends_while_it_is_saved_without_its_node_wakes_under_a_new_reservation_with_all_that_it_read` | **Added.** None had a suspend, a save and a new reservation together. |
| 30 | `a_replaced_client_of_a_url_never_writes_again` | Kept. The successor asks for a new URL after its restart. |
| 54 | `a_guest_that_reboots_while_its_node_is_away_gets_its_disk_back` | Kept. Its wait for QEMU to reconnect has gone, with the reconnection. |
| 55 | `a_vm_that_is_saved_during_its_nodes_restart_is_restored` | Kept, but the pause now ends only once the node is back. |
| 80 | `a_busy_vms_disk_can_be_snapshotted_and_migrated_while_its_node_is_silent` | Kept. |
| 111 | `a_migration_outlives_a_restart_of_the_sources_node_before_its_end_or_at_it`, `a_migration_outlives_a_crash_of_the_destinations_node_as_the_guest_arrives`, `a_migration_over_vhost_outlives_a_crash_of_the_destination_while_its_qemu_waits` | Kept; the second is restored. |
| 112 | `a_vhost_guest_that_is_saved_while_suspended_after_a_crash_has_lost_no_write_in_a_new_reservation` | **Added.** None saved a suspended guest after the crash. [Bug 860](bugs/860-suspended-guest-is-not-checked.md) is what is left. |
| 113 | `a_guest_migrates_with_a_snapshot_of_a_disk_that_another_has_reserved` | Kept. |
| 114 | `memory_in_a_shared_file_is_served_even_on_a_drive` | Kept, and it does I/O too. |
| 175 | `a_qemu_cannot_have_its_node_allocate_memory_for_it` | Kept, but it shows only that the node maps nothing. **No test shows that the VM's control group is charged.** |
| 178 | `a_hole_that_is_slow_to_be_punched_does_not_stop_the_node` | Kept, with its limit. |
| 205 | `a_vhost_vm_that_dies_with_its_node_boots_again_at_either_node_without_force` | **Added.** In the others the guest outlived the crash and finished its writes before a new one booted. |
| 295 | **None.** | A bare name's guest can't be started, so it can't migrate. `a_vhost_folder_is_refused_with_the_command_that_replaces_it` has the refusal. |
| 296 | `a_guest_is_taken_to_boot_only_if_none_of_its_rings_has_been_used_and_is_answered_either_way` | Its 30 s are restored. |
| 297 | `a_guest_with_two_disks_arrives_although_one_sources_node_is_away` | Kept. |
| 360 | `a_guest_that_was_paused_for_its_migration_outlives_a_restart_after_it_has_been_resumed` | Kept, with no force and no second pause. |
| 512 | `no_visitor_vouches_for_a_qemu_that_was_cut_off`, `a_destination_that_hung_up_before_its_first_write_is_not_let_in_by_a_later_migration` | Kept. The old export is tried at every node. |
| 550 | `a_guest_that_unbinds_its_driver_and_leaves_while_its_node_is_away_has_all_that_it_read` | Kept, with an unbind for the `rmmod`, and a sum. |
| 570 | `a_node_that_a_forced_out_hosts_address_floats_to_does_not_let_its_qemu_in` | Kept. |
| 640 | `a_vm_boots_anywhere_after_a_cancelled_migration_whenever_the_sources_node_restarted` | Restored. |
| 730 | `a_guest_that_is_saved_in_an_outage_is_restored_after_its_node_has_stopped` | Restored. |
| 732 | `a_vm_that_has_yet_to_run_when_its_node_restarts_boots_where_the_last_did_not` | Restored. Its twin began with a lost write, and has gone. |
| 762 | `a_vm_boots_again_after_a_quick_pause_during_a_save_that_was_cancelled` | Kept. |
| 763 | `a_guest_gets_its_own_snapshot_after_a_restart_and_never_a_later_one_even_if_it_was_suspended` | **Added.** None replaced the snapshot while the node was away, or suspended the guest. |
| 766 | `a_vm_boots_anywhere_after_its_qemu_was_killed_during_a_migration_or_a_live_save` | Kept. |
| 767 | `a_vm_migrates_back_to_a_node_whose_nbd_qemu_was_killed` | Kept. |

Bug 763's schedule was first written against disks in memory, and failed: a running relay was served the later snapshot. That stand-in opens by name, and a real node's export names the snapshot's id. So the guard is the node's alone, and the test uses real nodes.
Its first form there suspended one guest three times, and the guest didn't suspend the second time. That wasn't traced. It now suspends once, as the expected failure did.

## Weaker because the design requires it

- A flush may succeed until its gateway knows that it has been replaced: the swarm, `failover.rs`, `clocks.rs`, `gateways.rs` and `assert_only_errors`. Each still demands that the next flush fails.
- A source fails once its destination has written, so tests that wrote through both in turn now demand errors there, and one that was called off does so before that write.
- A write that was cached is now unanswered, and may be old or new.
- A busy guest can't leave while its source's node is away, since its rings wait for it. Those tests revive the node after 3 to 5 s. Idle, suspended and unbound guests do leave without it.
- A hostile QEMU can stop its own relay, so one read is answered with a full interrupt counter, not three.
- `a_busy_guest_migrates_with_a_read_that_ends_late` no longer counts clients throughout: a destination opens the disk for its size.
- The audit's hogs, floods and drowsy disks use NBD only, since vhost-user takes a reservation.
- Bug 667's expected failure asked for a reservation that nothing has any more. Its successor has the same schedule, and demands `unconfirmed` and a refused delete. Its neighbour deletes by force, with the same assertions.
- The catalog's tests no longer say that the next id after a salvage is unissued: every id that the shard hasn't handed out is then in doubt.

## As strict or stricter

The simulator's judge and the audit's checker have lost every excuse for cached writes and for force. The tests of lost writes, forced-out hosts, stranded guests and full drives keep their faults, and demand service and the data where they demanded refusals.
`a_read_that_passes_a_waiting_write_*` waits on its large write now, since that is the one that finds no room. `manage` keeps its assertions, and a failed export through a link must now leave the file alone.

Removed with their subject: the hand-over and `front`'s device states, in-flight records, the mapper's shares, the vhost folder, goodbyes, clients without a lane, the last flush, the wait for cached writes at a stop, and the sabotage `HideLostWrites`.

## Looser than need be, and left

The audit lets any flush succeed on a replaced connection, for ever. It could demand that a VM's flush fails once one of its reads has been refused with no fault about. That rule passed the checker's own tests, but was never run on a real history, so it isn't in.

The swarm draws its random numbers differently, so a seed that is kept for an old bug no longer replays that bug. And outside `plain` and the scenarios that reserve disks themselves, the audit's VMs all use vhost-user, where half used NBD.

## The scripts

`scripts/test` runs the same tests with the same seeds, and adds `--restores`. The browser's test has joined the workspace's, and formatting and clippy are a stage. A stage that fails, or that leaves no result, fails the run.
`scripts/isolated` passed on an exit status of 3 and a SIGABRT. As before, a stage that the machine can't run is reported as skipped and fails nothing. The audit's is now skipped too if `scripts/isolated` lacks `ip` or can't mount `/run`, so read the results.

A seed's limit is still 120 s, but leaves out the time that its main thread was ready and had no core. A loop still runs that up and so does a deadlock, so only starvation is excused.

## Changed after this check, and not checked by anybody else

- `guests::migration`'s `CACHED_SUM` now waits until the guest has no request in flight. One save hung for good in CI: by reading, the node was killed during the guest's read-ahead, and a relay drains a ring before it stops it. The faults and assertions are the same.
