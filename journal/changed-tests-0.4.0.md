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
