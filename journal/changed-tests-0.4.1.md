# The fault tests, from 0.4.0 to 0.4.1

When a fault test fails, the system is fixed, and a wrong test is replaced by one as strict. This is a check of that rule by a model that hadn't written them.
It read the difference from `66129688` in every test, harness, nemesis, model and checker that existed there. It built and ran nothing, so every verdict comes from reading.

No check for lost or wrong data in a fault test was loosened. Two limits on time were, and the first may hide a regression.

| Test | Verdict | Why |
|---|---|---|
| `slow_hosts::…_after_every_node_has_restarted` | **weaker** | It passed, and is now an expected failure. See below. |
| `misaligned::a_run_logs_each_block_once_…` | **weaker** in time | Its 8 ms bounded seed 0, and now bounds the median of five. Its other checks run on all five. |
| `left_out::…_gives_its_mark_to_no_restored_newcomer` | **weaker** | The first `confirm-voter` may end unknown. The checks of the data are the same. |
| `whole_images`, two tests of stated lengths | **weaker**, on purpose | A refusal became an import, for [bug 4382](bugs/4382-whole-stream-is-refused-as-truncated.md). |
| `strict::every_call_refuses_…` | a little **weaker** | A well-formed body may now get 400 for its made-up ticket. Every refusal is still required. |
| The nemesis's full drives; the power trials' trims | a little **weaker**, and wider | A quarter of the fills now come and go, and half of the trims are written zeros. |
| The gateway's two assertions that a withheld write's wait has an end | rightly removed | They required a shortage. Writes are now withheld without one too, only in `resume`, and the task that starts next runs until none is left. |
| `tokens::before_the_upgrade_…` | rightly reversed | A token needed no voters in format 11, which was [bug 4334](bugs/4334-node-that-missed-the-upgrade-takes-a-revoked-token.md). A new test requires the opposite. |
| The expected failures of bugs 621, 2487, 3221 and 4081 | stricter | Each now must pass with its old steps. What is left of the first three has new ones. |
| Bug 2278's two tests | as strict | They require a refusal, take its way out, and require that no undone disk is listed. |
| Bug 3870's expected failure | as strict | Its seed stopped showing the bug. A fix must now pass sixteen, that one among them. |
| `advice::data::repairing_damage`, `large_disks::audits_skip_…`, `removals::overtaken_by_a_removal_before` | as strict | Each raced with its own setup: the scrubber, an audit's round, or a command sent to the node that was cut off. Their checks are the same. |
| `manage::steps`, and the killed makers of `groups` | as strict | Their counts of calls include the tickets' new checks, so the faults strike the same steps. |
| The backups' lists of files | as strict | They pass over only the new marks of disks that a store has seen. |
| The simulator's sectors, the models `laps`, `last_frames` and `late_writers`, and the sweep | stricter | Every sector has one CRC-32C, and each byte is still checked. No property, rule or seed is gone. |
| `failed_writes`, `full_vms`, `losses`, `flat_model`, `formats`, and the tests of CSI, Proxmox and Cinder | stricter | More bytes, layouts and steps are checked. CSI's killed formatting is now repeated only after growth. |
| `scripts/test` and nextest's profiles | as strict | Twice as many timed tests run at once, with the same limits. Nothing new is ignored. |
| Heartbeats, the WAL's frames, `given_up`, `sockets`, `sabotage` and `scripts/known-issues` | as strict | They follow new signatures, or share a body with a new test. |

## What is weaker, and what would restore it

- **Repair after restarts.** 95% of the copies took 3.3 s, and take 12.3 s since the drives' probes came. The limit that fails CI went from 8 s to 20 s. It is listed as [bug 4212](bugs/4212-repair-is-late-after-every-node-has-restarted.md), but wasn't traced, so it may be a regression. Run some twenty seeds on both sides of `42b2684f` to tell. Then fix it, drop `should_panic`, and pass `secs(8)` again.
- **The misaligned run.** Two of five seeds may now take any time. `62b53d2b` says that runs take 5.5 to 8.2 ms, and writes in turn over 50. So the old limit lay within the spread, and a regression is unlikely, though no times are given for 0.4.0. Assert `times[4] < Duration::from_millis(9)` beside the median, to bound every run again.
- **The drain's confirmation.** It excuses [bug 3523](bugs/3523-confirm-voter-must-be-run-twice.md), which 0.4.0 has too, and whose expected failure keeps its steps. To restore it, fix that bug and delete the `Vacancy::Drain` block in `restore_around_a_writer`.
- **Stated lengths.** A file that was cut short is now imported from a pipe, given `--format raw` and its own short size. [Bug 2050](bugs/2050-raw-image-cut-short.md)'s fix refused that on purpose. Only undoing bug 4382's fix restores it.
- **Made-up tickets.** A 400 that would follow the ticket's check goes unseen. Put a real ticket into each accepted body, and assert `status != 400` again.
- **Fills and trims.** Add the new kinds beside the old, in place of drawing them from the same share.

Two tests that were new in this range have gone again. They opened 0.4.0's folders `12/stopped` and `12/resumed`, and didn't finish in 100 s on a loaded machine. That wasn't traced, and is only [a lead](leads.md#from-keeping-040s-folders), with no expected failure.

## After that reading

Nobody else has checked these.

- `misaligned::a_run_logs_each_block_once_and_reads_none_that_it_covers` also bounds its slowest seed, at 9 ms, as advised above.
- Two tests of a mirror that has lost a part of its map now restart the survivors before `accept-loss`, which would otherwise [store the page again](bugs/4244-accept-loss-drops-a-block-map.md). Their checks are unchanged.
- Bug 2278's two tests are again as they were in 0.4.0, since [its fix was undone](bugs/2278-keep-brings-back-an-undone-disk.md).
