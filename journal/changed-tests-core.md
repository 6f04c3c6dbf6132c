# The core's fault tests, before and after eras and branches

When a fault test fails, the system is fixed. A test of something that is gone keeps its schedule and asserts the new outcome, and a wrong test is replaced by one as strict.
This is a check of that rule by a model that wrote none of the changes. It read the difference from `fa0616ac`, and compared the names of all tests. It didn't run the new tests on the old rules.
The clients' tests are left out: reservations, sessions, cached writes, NBD and vhost-user.

## The expected failures

All 15, or their successors, were run, and pass.

| Bug | Tests | Schedule |
|---|--:|---|
| 660, 668, 701, 750, 772, 773 | 7 | Unchanged, and so are the assertions. |
| 700 | 3 | Unchanged. One asserts more. `a_cluster_that_still_has_the_epoch_of_its_backup_ignores_the_folder_of_a_drill` asks only that the drill's epoch isn't taken, and such a cluster serves nothing: [bug 914](bugs/914-a-drills-folder-stops-a-rebooted-cluster.md). |
| 662 | 3 | **The trigger moved.** The drive left when its label changed, which no longer happens. It now leaves when the node's epoch does. The assertions are the same. |
| 667 | 1 | The faults are unchanged, but **the old assertion doesn't hold**: the reservation isn't listed. The entry must be unconfirmed, and need `--force`, as the design asks. |
| 711 | 1 | **Changed.** Two keepers were restarted 100 to 500 µs after they had stored a salvage's roster. That case needs no salvage now, so the delay counts from the command's start, and interrupts next to nothing. `a_salvage_of_three_dead_keepers_seats_the_real_folder_and_may_be_interrupted` has the old trigger, but checks only the data, and not health or three copies. |

## Looser than need be

| Test | What slipped through | Now |
|---|---|---|
| `a_drive_at_rest_is_not_read_after_a_crash_or_a_power_cut_nor_twice_after_a_restore` | It looked for a file that any reading made. Its successor allowed 32 MiB to be read, which is the whole disk. | Tightened to 8 MiB. |
| The judge of `--restores`, after a salvage | A stranded disk could be anything that it had ever been. Blocks that were errors after its salvage could so be filled with undone writes. | Tightened: a salvage rules out every state that came after the backups. |
| The same, with no salvage | Later folders may complete the log, with writes that no backup has. | Tightened with the fix of [bug 917](bugs/917-later-folders-complete-a-stranded-log.md). |
| `the_cluster_converges_even_if_everybody_forgets` | If hosts end in different eras, all are restored, and only then must they converge. The design requires some such step. But it excuses any split, and never tries `accept-loss`, which is the documented way. | Left. It is beyond two losses, and the two weathers within them keep every check. |
| `rival_epochs_are_noticed_and_replaced` | It became `sides_that_have_given_each_other_up_stay_apart`, rightly. But nothing then covered rivals that give up the *same* nodes. | That is [bug 912](bugs/912-one-loss-accepted-twice.md), with an expected failure. |
| `salvage/rejoining` and `returning_blocks`, where they take the first seed that fits | A seed that is passed over has its first reading checked partly or not at all. | Left. Each fails if none of 20 fits. |

## Weaker, because the design requires it

| Test | Why |
|---|---|
| `a_removed_host_beside_two_that_were_rolled_back_serves_nothing_stale` | The removed node stops after the confirmation, since two vouchers may be a drill's. The old side must now refuse that word. |
| `salvage/last_copy` | The status named the survivor that a rejoin waited for. Nothing waits now, so it must show damage only where a read has found some. Where the block has rotted everywhere, health must now return. |
| `..only_copy_is_on_a_node_that_is_out`, `salvage/early_returns`, `salvage/random_schedules` | The sentences on screening are gone. The data is checked as before. |
| `..lost_a_list_of_its_snapshots` | An unconfirmed entry needs `--force`. |
| `a_second_salvage_leaps_past_all_that_followed_a_leap_which_its_keepers_missed` | There are no leaps. Its successor compares the salvages' numbers. |

## As strict, or stricter

| Tests | Change |
|---|---|
| `salvage/stray_drives`: 12 renamed | A drive that was refused is now served, and every slot must be read, where some were errors. So their last step, a new node that brings everything back, has nothing left to show. `..killed_as_it_passes_a_lost_hosts_blocks_on..` still shows it, and kills as recovery begins. |
| `salvage/early_returns`: 2 renamed | Served, and not held back. The disk is made again until a keeper is no voter, which was luck. |
| `losses`: `a_block_that_a_lost_write_replaced..` | The old schedule must now give the block. A second one keeps all the old assertions. |
| `losses`: `a_salvaged_disk_that_cannot_be_written_back..`, renamed | The write must succeed, and outlive a restart. |
| `old_sets`, `former_members`: the first seed that has the placement | The old seed is tried first, and the test fails if none fits. |
| `old_sets`: `a_new_disk_does_not_take_over..`, and bug 381's | A precondition, and an expected failure that passes. |
| `removals`, `regressions/keepers_reserve` | An expected failure in each tries several seeds, and not one. |
| `many_drives`: the bad map | Eight seeds must end well, and the drive must be left aside in at least one. It had to be in the only one. |
| `unmounted`: two tests that give three keepers up | The tests were wrong: a record goes to the fastest three keepers, so the survivors might lack the first writes. Two drives are now slowed for those, and that the survivors have them is asserted. |
| `staggered`, `restores`, `drives` | Nothing but the cache mode, besides the expected failures above. |
| The membership's `chaos`, within two losses | Its last wait of 5 s also requires the cluster to be settled. |
| The store's `shadows`, now `reconcile`: 2 renamed | The same histories and seeds. A fetch must also cost no block. |
| The gateway's `a_staged_block_is_loaded..`, renamed | The same cases, and a trim. |
| The tests of `store`, `wal`, `log` and `drives` otherwise | Types and format numbers. |
| The swarm's nemesis and plan | The same faults, rates and draws. The kill that aimed at cached writes aims at any VM's host. |

These account for every name in the core that `fa0616ac` had and that is gone.
