# The fault tests, from 0.3.0 to 0.4.0

When a fault test fails, the system is fixed, and a wrong test is replaced by one as strict. This is a check of that rule by a model that wrote none of the changes.
It read the difference from `c533d1cd` in every test, harness, nemesis, model, fuzzer and checker but the benchmark's own source, and listed the names of the tests that have gone.
It ran only the tests that it changed or added, and took none of them to `c533d1cd`. All other verdicts come from reading.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `old_sets::one_removal_ends_the_wait_…` | 7 hosts became 11. **That hid [bug 3240](bugs/3240-advice-takes-two-removals.md):** on 7, the advice takes two removals. | An expected failure, and a plain test on 7 that one removal works. |
| `old_sets::waits` | 7 hosts became 10, rightly, so that both still fail for bug 284. But nothing showed that their remedies work on 7. | They do. One of the two statuses no longer advises a removal. |
| `branches::a_clone_that_only_late_hosts_know_of_…` | 12 hosts became 20, so the rest went on unasked, and no resume was tried. | Also on 12, with a resume. The clone is whole. |
| `unmounted`, every test that splits the keepers | The three hosts could have two voters among them, and now have one at most. | Six schedules with two voters, and the `confirm-voter` that they ask for. No write is lost. |
| `full_vms::a_read_does_not_fail_with_a_write_that_another_connection_sent_…` | It was deleted, though a migration still has two connections. On those it fails, as [bug 230](bugs/230-read-waits-for-a-refused-write.md) says. | An expected failure, and a plain test that the answer comes within 30 s and isn't wrong. |
| The gateway's `BLOCKED_READ_GRACE` | That was its only test. | One connection's read takes over 25 s behind a failed write, and succeeds. |
| NBD's `evidence` and `overtaking` | They went with multi-conn, but a migration's writes still wait for evidence. | Four are in `doubts` again: a client that doesn't read, one that never acknowledges, a server that stops, and clients that stall in long writes. |

## Weaker, and left

| What | Why it was left |
|---|---|
| Nothing shows that a write which never gets evidence fails in 25 to 30 s, or that a trim needs evidence. | Both are now the gateway's doing, and NBD's stub disk has neither. Two ports to it failed for lack of that time limit, and were dropped. It takes a script in the simulator. |
| Nine fuzzers' smoke runs have `-use_cmp=0`. | It makes them repeat, and [coverage was within 2%](quicker-ci.md). Hunts keep it. |
| The same numbers of seeds are spread over more faults. There are two new kinds, and a quarter of the strays in `--restores` keep their anchors, which is easier. | No old fault is gone. Nothing asserts that `anchored_rollbacks` is above 0. |
| The audit's upgrade runs the new command throughout. | 0.3.0's has no `--managed`. So no audit has the old command call a new node. |
| Every rollback in the audit takes the anchor back too. | That is as hard as before. But the audit never has an anchor accuse a folder. |
| `whole_images`' refusals give a pipe the file's length as `--size`. | For a VHDX, a wrong size may give the expected `end is missing` too. The same case from a file has no `--size`. |
| No test restores a libvirt domain whose only disk, over NBD, was plugged in, or one that isn't a PC. | One condition refuses both, and it goes by the image's XML alone. Its NBD half is tested. |

## As strict, or stricter

| Group | Verdict |
|---|---|
| `scripts/test` and nextest's profiles | `workspace` and `scripted` are complements. `devices` has the same nine ignored tests, and `threaded` the same 20 modules. Examples in comments still run, and nothing new is ignored. |
| The sweep | Each kind has what 32 cores ran: 5,376 plain seeds, 256 of three kinds and 128 of two. 128 with resumes are new. Every unchecked `ok` is still checked, in a fork whose failure fails the seed. |
| Bug 2866's pinned seed | A script replaces it. |
| Rollbacks in the simulator and on real processes | They take the anchor back, so the quorums get no help from it. Tests of volumes alone are added beside them. |
| `last_frames` | The anchors are put back to before the frame. These tests use an answered write to stand for one in mid-write, which no anchor can have heard of. |
| Expected failures that moved to bugs 3000 and 3001, and those of bugs 284, 1200, 2020, 2025 and 2487 | Each still panics in the assertion about its own bug. Bug 1200's has a `resume` added, and still needs `confirm-history`. |
| `resuming`, `minorities`, `after_a_power_cut_a_disk_needs_…` (16 hosts to 30), and trusted drives on real processes (5 to 10) | The rule of a tenth makes the old outcome wrong. The wait on the other side of it is asserted in `minorities` and `given_up`. |
| Bug 3224's fix: `eras`, `eras::gaps` and `given_up` | Three tests need `--destroyed` to make the same rival history, and their assertions are unchanged. The bug's own test gives up as many hosts as it may, in six layouts, and empties up to two survivors. |
| `in_namespaces` | Root gets no user namespace. The network's and the mounts' remain. |
| Membership's `chaos` | Its operator no longer speaks while hosts are awaited, so that wait must end by itself. A needless wait is still an error afterwards. |
| `foreign`, `many_drives`, `last_copy`, `space` | `foreign` makes its 40 attempts or more. `space` allows a range for what only clones keep, but the bills must now add up to what is stored. |
| Tests of format 10, of 0.2.0's nodes and of relays that guess | Those are gone from the product. The kept folders of formats 9 and 10 still open, with `--convert`. |
| Two connections to one URL: `gateways`, `outages`, `security`, the swarm's clients | The same requests go down one connection, or to a disk each. Time limits and memory bounds are unchanged. A script that opens a disk twice at one node now shares the handle, and no script was found that needs two, apart from `full_vms`. |
| NBD's `vanishing` | A successor is refused until the old connection has ended. `urls::a_queue_that_a_tool_deserts_…` has the same four shapes of queue on real nodes, with and without a proxy, but without TLS. |
| The audit's `flood.rs` and its checker | The heir sends the same 200 rival requests, and the 5 ms of grace is gone. Any later connection now settles unanswered writes, and a second at once is a breach. A refusal is excused only while the last connection's requests may run. Desertions in a stall are still required, though the stall is now found by reads. |
| libvirt's `saves` | The tests of images' ages and records went with that code. Their schedules of harm remain: an earlier image of the same run, another save's XML, a written disk, a remade snapshot and a replaced VM. Over NBD the restore is refused, and over vhost-user the disks' contents are checked. |
| Imports, vhost-user's memory, secrets and tokens | They follow the changelog's breaks, and keep their damaged inputs. Several expected failures became plain tests. |
| Models and fuzzers | They gained rules and properties, and lost none. |

## From `177a5121` on: stripes, stamps, moves between threads, and drivers

A model that wrote none of these changes read them, up to `e5294ae0`, and compared the tests' names. It ran nothing. The trials with striped disks are their author's, and [are recorded with the layout](disk-layout.md#ids). The first table has what is still weaker at `d5385adc`, and the last has the changes up to there.

| Weaker | What was lost | The smallest mend |
|---|---|---|
| Bug 1383's test, `confirming::reads_on_several_gateway_threads_…` | Its text is unchanged, but a simulated thread is never busy, so guests' disks gather on one after 2 s. `following::such_a_keeper_…` and the `threaded` profile had the same flaw, and are mended. Three in four seeds still have disks on every thread, moving at random. | `set_busy_share(STEADY_BUSY_SHARE)`, as in those two. |
| `branches::wear`, in three tests of limits after fifty power cuts | It runs only on scattered disks, though it picks no hosts. **One had missed its limit on a striped disk,** at 1.22 against 1.2. All three passed on one in a later trial. | Run both layouts. |
| Three tests of a drain's room in `removals`, two of a lost large write in `losses`, and two helpers in `unread_copies` | They too were moved to scattered disks after they failed. **Four tests still fail on striped ones:** the three drains, since a host fills first, and one of `unread_copies`, which isn't traced. Those four worlds are neither run nor listed as bugs. The others passed later, and only one has a likely cause, bug 3541. Drains on three racks, and a lost staged write, are still tested on striped ones. The check of room goes by totals, which stripes fit less well. | Run both layouts, and trace what fails. |
| `salvage::early_returns`, two tests of `salvage::rejoining`, three of `replaced_blocks` and one of `branches` | Most need a slot on three given hosts, which a striped disk may lack. They are as strict for old disks, and say nothing of new ones. | Make disks until one has such a slot. |
| The keeper's own tests | Only one seed in five is in format 11, and a test with a fixed seed has only stamps. A cluster runs that format until it is upgraded. | Loop over both where the seed is fixed. |

| As strict, or stricter | Verdict |
|---|---|
| `--drivers`, seed 70 | A clone of a disk may now be refused for room, or superseded on a repeat, only if drives were full during the command. Clones of snapshots had that very rule. The name must still be absent afterwards. |
| `--drivers`, seeds 73 and 107 | A tenant that can't make a disk reads its copy in full and deletes it. No check or floor of work changed, and a script asserts that copies are read. |
| The other seeds | No judge gained an allowance, and no kind has fewer seeds. A third now upgrade before their faults. Seed 1498's pin went with bug 3270's fix, which has a script. |
| Format 11's record | Two lines were edited by hand, and the bytes are the same. `Shard::digests` is skipped, and a shard with none keeps its old tag. `Visibility`'s first two variants encode as `false` and `true`, which a test asserts. Labels and kept snapshots are refused before the upgrade. |
| `scrubbing::garbage_that_one_home_…` | The node that was cut off may copy one block, and only if it is a home of the inode's root. Every other node must still copy nothing, and both layouts run. |
| Bug 1060's expected failure | The nodes have half the CPU, since the old case now ends after 54 s of its 60. It fails in the same assertion. The old case is no longer run. |
| Bugs 1728 and 2202 | Their expected failures became plain tests: one on eight seeds, the other with limits half as long. The second's is the only test's name that has gone. |
| Bug 3302 | `an_evacuation_outlasts_the_reboot_of_its_newcomer` is unchanged, and passed by the luck of its seed. An expected failure over 80 worlds showed the bug, and is an ordinary test now that it is fixed. |
| The fixes of bugs 3510, 3520, 3522 and 3530 | They only add tests, and a rule to a model. Bug 3523's expected failure takes any `Some(Err(Unknown))` in 13 seeds, so another command's could keep it passing. |
| `mirrors`, `links` and `membership` on real processes | They find the inode's homes, a member to ask and a disk's shard in the new way. Their assertions are the same. |
| `package` | It leaves out a capability that the machine withholds, so it may not exercise `CAP_SYS_RESOURCE`, which is new. |
| `headroom`'s unit test | It follows the product's new constants. The scripts that time guests beside a repair are unchanged. |
| Damage to a keeper's files | The helpers look past the stamps, and still fail if they find no block. |
| The audit, the models, the fuzzers, `scripts/test` and nextest's profiles | They only gained: a mode, a scenario, two models, two kinds of call and a linter. |

Another such model read `e5294ae0..d5385adc`, and ran nothing. No limit was loosened, and no product code changed: **bugs 3400, 3463, 3540 and 3541 were listed, and not fixed.** The world that first showed each is still run, as an expected failure.

| Change | Verdict |
|---|---|
| `balance::unequal_hosts_fill_evenly_…`, [bug 3400](bugs/3400-few-stripes-fill-hosts-unevenly.md) | **The passing test keeps its changed workload,** 1,000 objects in as many partitions, which had hidden that one disk leaves hosts 61 to 89% full. The old workload and seed are back as an expected failure, which checks the data first. One assertion holds both the spread and the MiB moved, and nothing bounds how far it misses either. |
| `unread_copies::a_host_that_did_not_survive_…`, [bug 3541](bugs/3541-torn-overwrite-refuses-a-removal.md) | **A seed was changed instead of the system:** a home's removal went from 0 to 1, and 7 seeds of 30 fail. Seed 0 is an expected failure, and also runs with `--yes`. Each removal that succeeds now reads the data back, which is stricter. Nine more failing worlds were seen, and are on the page but in no test. In three the host is no home. At least three took the data for lost, and none of the nine was traced. |
| `links::a_gateway_that_is_cut_off_…`, [bug 3540](bugs/3540-lookup-waits-for-a-detour.md) | **Seed 8 left the passing test, and a fix that worked was reverted,** so S3 is broken. That seed must now take from 5 to 6 s, after the fence and the data are checked. The other eleven have the same cuts and limit. |
| `--chores`, seed 136, [bug 3463](bugs/3463-a-withdrawal-supersedes-the-next-attach.md) | The judge is unchanged. The sweep runs the seed, and fails if it passes or lacks that complaint. Its world goes unchecked after the refusal. No script shows the bug, and its cause is only from reading. |
| Bug 2491's expected failure | **Its workload was changed to keep it failing:** the scrubber, which could find the rot by luck, is paused. The seed and assertion are the same, but quicker scrubbing can no longer make it pass. |
| `following::such_a_keeper_…`, and the `threaded` profile | As strict as before disks could move: at a busy share of 0.6 they neither gather nor spread. Nothing asserts that they are on several threads. |
| Format 12's record | It follows `PageWriter`'s change into `fill_pages`, which by reading writes the same bytes. |

## Restores around a running node

A model that wrote none of bug 3521's first fix read `cd7453de`'s change to `left_out.rs`.

| Change | Verdict |
|---|---|
| `a_writer_that_never_stopped_erases_no_restored_log_of_an_earlier_branch` | As strict. Its body moved into a function unchanged, with the same seed, hosts, waits and assertion, and it lost only `should_panic`. A copy in format 11 took its place as the expected failure. |
| That copy, with the second fix | It lost only `should_panic`. Its writer is guarded twice before format 12, so a third test turns the keepers' rule off. The second fix's author wrote this row. |
| The model `late_writers` | `ConfirmBeforeErasing` and `NameReplacedSeat` went with the message that they described. Two rules replace them, under the same properties, and the writer may now erase at any time. The same author wrote this row. |

## Backups by disk, and encrypted ones

These are the author's reasons, which nobody else has checked yet.

| Change | Why it is as strict |
|---|---|
| `swarm`, `overlaps` and the cluster tests' `files_under` let an emptied store keep `by-name/_complete` beside `increments/mark` | It is a second empty marker for the whole store. Every entry of an increment must still be gone. Seeds and workloads are the same |
| The crate's `restore` in tests goes by `authentic_plan` | That is what the command now calls, and it checks more |
| `kelpie-formats` gives an optional JSON field of the backup format a line of its own | Format 11's record is untouched and must still be met. Any other change to those structs, and the loss of such a field, still fails |
| `backups_of_format_1_restore_for_ever` also lists with `--disk` | It only adds |

## Groups of snapshots, and the trash

Their author wrote these rows.

| Change | Why it is as strict |
|---|---|
| Format 11's record of `Shard` | The one field that serde skips has another name and type, so that more can go into it. A shard in which it is empty keeps its old tag and bytes. |
| Format 11's record of `Meta` | `deleted: bool` became `lifecycle: Lifecycle`, whose first two variants encode as `false` and `true`. A test compares the bytes, and a script that the others are refused before the upgrade. |
| Format 11's record of the API's `Space` | It gained `trash_bytes`. It is only ever JSON, and is in the record because the store has a type of the same name. |
| `cinder::volumes_outlast_…` | It counts six of Python's tests, since there is a new one. |
| The catalog's property test | It reaches the digests by their new path. |
## Expected failures that now pass

The author of the fixes wrote this table.

| Test | Change |
|---|---|
| `--chores`, seed 136, [bug 3463](bugs/3463-a-withdrawal-supersedes-the-next-attach.md) | It is run like any other seed. Bug 3500's script gains an optional last command, and its own three cases are as they were. |
| Those of bugs [2864](bugs/2864-forced-attach-is-late.md), [2871](bugs/2871-a-relayed-gateway-loses-its-disks-when-marked-sick.md), [2874](bugs/2874-a-last-holder-is-marked-down-for-two-links.md) and [3540](bugs/3540-lookup-waits-for-a-detour.md) | Only `should_panic` has gone. |
| That of [bug 2620](bugs/2620-spooled-queue-on-a-hung-drive.md) | It must pass. Its neighbour, `a_page_on_a_hung_drive_is_awaited_…`, had required a wait of 25 s for a page of any age, which was the bug. Its two cases of an old page stood for a rate limit, and are now a test that has one, with the same times. Its young page is given up after 21 s, when it is 25 s old, and it gains an old page with no limit. |
| That of [bug 3541](bugs/3541-torn-overwrite-refuses-a-removal.md) | It must pass, with five more seeds, and with striped disks too. `a_host_that_did_not_survive_…` has seed 0 back. |
| That of [bug 2405](bugs/2405-partly-cut-off-gateway-keeps-its-disk.md), now `sickness::a_disk_is_taken_from_a_node_that_receives_no_data` | The same world and limit, with four more seeds, and each also by a forced attach. |
## From `808a89dd` on: failures, gateway-only nodes, and what a host sells

## A halted guest, and a drain

| Change | Why it is as strict |
|---|---|
| `halted::every_page_that_a_relay_writes_…` | It waited for reads on a device that QEMU could have stopped. [Now QEMU can't](flaky-tests.md#reads-that-were-offered-to-a-device-that-had-stopped), and the comparison of pages is unchanged |
| `slips::` and `manage::`, on a drain's words | They look for "has no copies left" in place of "holds nothing", after [bug 3783](bugs/3783-drained-drive-keeps-data.md) |

## One way back after a power cut

The author of these changes wrote these rows.

| Change | Why it is as strict |
|---|---|
| Bugs 3223 and 2866 | Their expected failures lost only `should_panic`. |
| `old_sets::the_advice_then_names_both_of_them`, bug 3240 | It asserts the advice that it used to look for, and then follows it and reads both writes. |
| `removals::a_host_that_refuses_a_removal_…` | The host is now cut off during the removal, since it would otherwise be invited and refuse nothing. The assertions are the same, and the old schedule is bug 2866's test. |
| `three_hosts_go_on_without_the_missing_ones_…`, on real processes | It also checks the next step. |
| `many_drives::a_node_outlives_the_drive_of_its_data_folder` | It is no longer expected to fail, after [bug 2482](bugs/2482-data-drive-ends-its-node.md). Its body is unchanged |
| The nemesis's budget, and the membership tests' `is_settled` and `state` | They tell [gateway-only nodes](gateway-only.md) from storage nodes. With none, as in every earlier test and kind of seed, they count what they did |

## Two scripts that met the catalog's shards by chance

The author of these changes wrote these rows.

| Test | Change, and why it is as strict |
|---|---|
| `message_loss::a_large_cluster_reports_ok_nearly_every_time` | It failed for [bug 3870](bugs/3870-health-dips-while-shards-change-hands.md), which needs no lost message. Unchanged but for its name, it is one of that bug's expected failures. The test of this name now begins 4 s later, once the founder has handed over, with the same seed, loss, 50 statuses and limit of 2. |
| `old_sets::dates::a_deposed_writer_that_wakes_…` | It pauses a writer and two keepers, and waits for health. In seed 0 those three had become keepers of one shard, which then rightly waits for them. The writer is now the first node that shares neither a shard nor the voters' set with both. Seeds, steps and assertions are the same. **It no longer shows bug 280:** with `begin_move` made to date both sets, it passes, and so did the unchanged test at `808a89dd`. In both seeds the writer wakes, begins its move, but has already resigned on the new epoch (`resign_without_quorum`). |

## A second reading, of `808a89dd..b54de425`

A model that wrote none of these changes read every line that an existing test, harness, nemesis or model lost, beside the authors' rows above. It ran none of them, and left out the benchmark, its scripts for fleets and format 12's record.
**No limit or seed was eased, and no test was deleted.** The first two rows are the only doubts. The new expected failures are of bugs 3400, 3660 and 3870, and the four new ignored tests run in `devices`.

| Listed above | Verdict |
|---|---|
| `message_loss::a_large_cluster_reports_ok_…` | **Its timing was changed instead of the system,** so bug 3870 is listed and not fixed. It is as strict about lost messages. The old test is kept whole as an expected failure, which 3 of 8 seeds would meet, so a shift of schedules may flip it. |
| `old_sets::dates::a_deposed_writer_that_wakes_…` | As strict as it was: the old set-up could take three keepers from a shard, and only the choice of writer changed. **But by its author's trial it guards nothing of bug 280,** and didn't at `808a89dd`. |
| Bugs 2482, 2864, 2866, 2871, 2874, 3223, 3463, 3521 and 3540 | As strict. Each lost only its expectation of a failure. |
| Bugs 2405, 3240 and 3541 | Stricter. Each keeps its world, and seed 0 is back. |
| `removals::a_host_that_refuses_a_removal_…` | As strict. Its schedule changed because the fix removed the refusal, and the old one must now heal unasked. |
| `halted::every_page_that_a_relay_writes_…` | Stricter. The loop could end early with the migration, and now has its eight passes. |
| The model `late_writers` | As strict. No property has gone, and the writer may erase in more states. |
| The backups' markers and `authentic_plan` | As strict. `overlaps` no longer asserts that the marker is there, and `swarm` asserts both. |
| Format 11's record, and optional JSON fields | As the rows say. The second is looser by design: the backup format can gain such a field without a new record. |
| The nemesis's budget, the membership's helpers, the catalog's test, a drain's words and Cinder's count | As strict. |

| Not listed | Verdict |
|---|---|
| Format 11's record of `Epoch` | It was edited by hand for `gateways`, which serde skips. Real nodes of 0.3.0 [shared a cluster with it](outside-comebacks.md). |
| `reads::the_first_reads_after_a_stall_…`, bug 2662 | It lost only `should_panic`. |
| The dashboard's test | The browser's set-up moved to `browser.mjs`, with the check for exceptions. |
| `outages` and `groups` | Their helpers gained a parameter, and old cases have the old values. |
| The schedules' unit tests, bugs 3840 to 3842 | They fill in a run's two new fields, and assert the same. |
| NBD's keys | The tests pass the keys' text, since the caller now reads the file. |
| The model of eras | Old scenarios are unchanged. The new one with a restore has two decisions, where the old has three, so bug 2866's fix is checked less deeply. |
| `draft.rs`'s unit test | It has the body of `is_empty`, which has gone. |

`--groups` is new, and always has the standard bounds, so no seed has groups at the lowest limits.

## Three scripts of salvages

The author of these changes wrote these rows.

| Test | Change, and why it is as strict |
|---|---|
| `salvage::holds::a_clone_whose_snapshot_moved_past_the_leap_…` | It gave the snapshot's record 20 ms to reach the spared keepers. Where its own cuts lay between the writer and the catalog, the command's ticket took 520 ms, so the record went only to the three that it then destroyed. It now freezes two keepers' drives where it cut their links, and switches keepers once both spared ones have the record in their files. The assertions and seeds are the same. Getting the ticket before the cuts was tried first, and lost the snapshot in 3 seeds of 10, and the write before it too. That ended once the ticket came after the freeze, or 16 s before it. So it probably put a record on only the three, and a salvage stops at a hole |
| `salvage::returning_blocks`, all of them | Their search for a slot on just the three lost hosts ran off the end of the disk. A disk has 32 stripes, so one id in 30 has no such slot. The disk is now created again until it has one. The assertions are the same |
| `salvage::stray_drives::a_data_directorys_store_that_is_stalled_…` | To stall the store it failed every read of the drive, the keeper's too. If background reads of one mark came less than 10 s apart for 30 s, the keeper gave up its drive, [as it should](../docs/internals/objects.md). That was a fourth loss, in a cluster of three. Now every read fails but those of the keeper's files. The store is left aside at the same moment and for as long, and the assertions, timing and seed are the same |

## A third reading, of `b54de425..3c280539`

A model that wrote none of these changes read each change to an existing test or harness, and ran none. **No assertion, limit or seed was eased, and no test was deleted.** One script's fault is narrower.

| Test | Verdict |
|---|---|
| `salvage::holds::a_clone_whose_snapshot_moved_past_the_leap_…` | As strict. Only the set-up changed, and it now fails if a spared keeper never gets the record. It still needs two runs that reach the assertions, and still checks that the log needs a salvage. The other cases in its file take none of the new steps. |
| `salvage::returning_blocks`, all of them | As strict. A disk that had such a slot runs as before, and ten without one fail the test. |
| `salvage::stray_drives::a_data_directorys_store_that_is_stalled_…` | As strict about the store, whose every read still fails. **The fault is narrower:** it no longer covers a keeper that can't read during a salvage. Beside three lost hosts that is a fourth loss, so the old script asked for more than is promised. |
| The simulator's drive | Unchanged for other tests. `fail_reads` and `mend` clear the new exemption, and a read draws the same chance without it. |
| `links::commands_reach_a_writer_whose_answers_take_over_half_a_second` | As strict. Its body moved whole into a helper, with the same seeds and delays. The system was fixed ([bug 3910](bugs/3910-distant-writer-seems-silent.md)), and a new test adds 40 runs. |
| `left_out::of_a_restore` | As strict. It was split in two, with the same steps in the same order. |
| `halted::every_page_that_a_relay_writes_…`, read again | Stricter, as the second reading says. The pages that keep the migration going are apart from the reads' buffers. Its loop has lost its own time limit, though each wait for reads keeps one. |
| Format 12's record | It only gained a line. |
| The worst day's operator | It changes a printed rate, which leaves out nodes that have just restarted. |
| `addresses`, `gateway_only`, `log_devices` and `next_step` | They only gained tests. |

## On 8 cores

| Test | Change |
|---|---|
| `guests::devices::a_device_outlives_its_node_and_its_service_…` | It failed once, on a busy machine, with text where it expected each thread's flags. The text wasn't kept. A pool's idle thread ends after 3 s, so we take it to have been `sed`'s error for a thread that ended after the shell had listed it. Such a thread is now passed over, several must be read, and a failure prints the text. |

## With bugs 4120 to 4126

The author of the change wrote this entry. `cinder.rs` expects 7 and 3 of Python's tests, where it had 6 and 1, and they now print a line each. No existing test's steps, assertions or limits changed.

## The older survivor, for bugs 3890 and 4000

The author of the change wrote this entry.

| Test | Change |
|---|---|
| `left_out::older_survivor`, the four tests that it had | Their code is the same. Under their switch, the older node now also rules a restore out only once, believes any mark, and sends write-back with no confirmation, as 0.3.0 does. |
| The model `late_writers` | It gained a scenario and two rules. The first scenario's steps and properties are the same. |

## Devices, for bugs 4080 and 4140

The author of the change wrote this entry.

| Test | Change |
|---|---|
| `guests::devices::a_device_outlives_its_node_and_its_service_…` | It only gained steps, after its load has ended: an open write and a newer one across a kill of the node, and growth under a limit. The newer write is made once the queue is frozen, or after 10 s, so the step doesn't cover what is left of bug 4080. |

## A fourth reading, of `f037016f..70c8f061`

A model that wrote none of these changes read each change to an existing test or harness, and ran nothing. **No test's limit, timing, workload or seed was eased, and no test was deleted.** But a plain `scripts/test` runs fewer seeds, and one case has another outcome. Those two weren't listed above.

| Test | Verdict |
|---|---|
| `scripts/test`, the stage `simulator` | **Weaker by default.** It runs the first tenth of each kind's seeds, because the whole sweep takes six core-hours. The stage `large` runs the same 6,816 as before, so a release is checked as strictly only if `large` passes on its commit. |
| `spool::tests::a_page_on_a_hung_drive_is_awaited_…`, bug 2620 | **One outcome changed, with the rule.** A page that is 40 s old used to outlast a hang of 20 s. Now its connection is closed after 3 s, unless that age was spent behind a rate limit. Both old cases of that age are in a new test with such a limit, with their old outcomes. The waits before giving up are shorter: 21 and 3 s, where both were 25. So it is stricter about time, and asks less about keeping an overdue connection. |
| `spool::tests::an_old_page_on_a_hung_drive_…` | Stricter. It lost `should_panic`, and has the same numbers. |
| `spool::tests::the_threads_of_jobs_allocate_no_buffers` | As strict. It only passes the new argument. |
| `guests::devices::a_device_outlives_…`, its threads | As strict. Every thread that lives is still checked, and reading none fails. The cause of the one failure is a guess, so a repeat would be news. |
| The same, its new steps | Stricter. They follow the old load, and the search for I/O errors now covers them too. They wait for the freeze, so nothing tests what is left of bug 4080. |
| Cinder's tests | As strict. The counts match the new tests. The guest's limit on silence now holds for each of three tests, as it did for the one. |
| `left_out::older_survivor` | Stricter. The code and seeds are the same, and the older node has fewer safeguards. It is still this release's code acting as 0.3.0, and not that binary. |
| The model `late_writers` | As strict. In the first scenario each new rule's condition is true and the new field stays false, so it has the same states. All eight old rules must still be shown to be needed. |
| The gateway's `state::tests` | As strict. Their log still commits at once, unless the new test cuts it off. |
| `environment`, `package` and `holdings` | As strict. They read the manual's pages under their new names, and the command that `package` takes from it is the same. |
| `detection`, `full_vms`, `secrets`, `sockets`, `csi`, `proxmox`, `backups::keys`, and the unit tests of `peers` | They only gained tests. Those for bugs 1727 and 4100 pass without checking anything unless they are run as root, and the first also needs Linux 6.9. |
| `lint` | Stricter. It checks links and the generated tables too. |

## After the fix of bug 3890

| Test | Change |
|---|---|
| `undone::a_later_folders_checkpoint_is_never_read_as_committed`, in the log's crate | It failed, since no read gave a mark. It ran in the oldest format, where that fix refuses a mark that only two keepers of five can vouch for: those may be survivors of 0.3.0. It now has the same faults and assertion in format 12, and a second test requires the refusal in format 11. So until `cluster upgrade`, holders' audits of a disk wait while three of its keepers are dead or in doubt, and so do freeing and its usage figures. Its repair can be slower, which wasn't measured. |
| The audit's rule on takeovers | A trial of `rot` failed it, for a refusal at 8 s though the gateway was "killed at 0.13 s". That gateway's log shows it serving until 9.5 s. It then failed to start on a rotten file, and the audit backdates a node's own exit by 10 s. So the refusal was right. The 5 s now run from when such an exit was seen. Kills, pauses and cuts that the audit makes are judged as before. |

Two models that wrote neither change read one each, and ran nothing. Each found the old test wrong, and the new one as strict. The test for bug 1727 that is named above went with its fix.
