# Fault tests that had become looser

Before fa0616ac, several fault tests gained excuses, and two pinned seeds stopped showing their bugs. A model that wrote none of them went through them.

## Excuses

| Test | It excused | Now |
|---|---|---|
| The audit and the swarm | Refusals for fear of an old QEMU, and a need for force | Gone, with the refusals. Neither name is left in either. |
| Guests' migrations | No NBD source was ended with SIGKILL. | Every source is, and `detach` then takes no force. |
| The audit | Any flush on a replaced connection | Only until a read there has been refused at once with no fault about. 28 real trials, with 5.6 million requests, passed. |
| Two racks | Any warning that wasn't about racks, at the moment of `ok` | Only a node that is short of CPU or slow, which a busy machine makes true. Those must still go. |
| The swarm's `clone_disk` | A lack of room until health was `ok` | Only for a clone that began before the drives had room and the faults were over. [Bug 523](bugs/523-clone-waits-for-room.md) is open, so that much stays. |
| The swarm's operator | Any set of four keepers, in a seed that loses messages | Only if a disk was also made within 3 s of a fault, since health was last `ok`. It still needn't be that disk's set. |
| The device of rubbish | A failed `check`, if the drive then fails | It was already confined to that node's copies. It must now also find some degraded and none lost. ext4 chooses when to fail, so the rest stays. |
| NBD's `schedules.rs` | Outages that add up after QEMU's window was full ([bug 306](bugs/306-qemus-outages-add-up.md), which is open) | Not if the window has had a free place for 0.4 s since, unless the writes are long. |

That exception is a finding. Without it one schedule failed, with writes of 256 KiB: an error came 1.6 s into a third outage, though the window had thinned. By reading, the node doesn't count a free place while a write's data is still coming.

## Fixes that only a seed had guarded

A seed shifts with any change, so each has a forced schedule now. The seeds stay, as random tests.

| Fix | Test | Without the fix |
|---|---|---|
| bece2d24, of seed 14660 | `a_voter_whose_round_was_overtaken_proposes_the_next_epoch_at_once` | The next order took 1.55 s, against a limit of 0.25 s. |
| Bug 138, of seed 453 | `a_voter_that_missed_a_nodes_return_does_not_put_it_out_by_its_earlier_fall` | Out after 26 s of 60. |
| Bug 960 | `a_voter_that_went_back_to_before_the_era_is_found_at_a_new_address` | The voters couldn't be confirmed. |
| Bug 961 | `a_check_waits_for_a_copy_that_is_behind_a_slow_write` | Two of eight objects were called degraded. |
| Bug 962 | `weights_are_seldom_fitted_to_targets_that_none_can_meet_until_the_epoch_changes` | Not run. It counts 15 fits in 15 looks, and then 1 in 20. |

bece2d24's own test slowed only the proposer's drive. The other four voters are a quorum, so its round was never held up. Its successor slows all five, and cuts the proposer off for longer than its calls are repeated.
The first tries at the first two passed without their fixes too: a longer cut alone, and a voter that was paused among seven nodes.

## Tests that changed with the fixes after 24cffff3

The same model, which wrote none of these changes, compared each with its earlier form. The verdicts come from reading alone, and leave out the models' own scenarios.

| Test | Verdict |
|---|---|
| The audit's operator | **Looser than need be.** It runs `confirm-history` whenever the status asks, so a needless wait for that would pass. The swarm's did too, and now judges whether it may be due. |
| Three tests in `incarnations.rs`, and bug 960's | Looser by design: they need `confirm-history`, and assert that the node waits until then. |
| The membership's storms beyond two losses | Looser: they judge the epochs that the nodes settled on, and forget undone ones. |
| Bug 914's | Looser: its stray is now one that the disk is first shown to do without. In one seed the old choice still made the disk wait. |
| `fifty_power_cuts_*`, `layers_that_snapshots_keep_*`, `merging_ends_no_migration_*` | Looser by design, since only a write merges a slot. They have a larger cache, an added power cut and writes, and a case that may leave six slots where three were allowed. A new test bounds the small cache. |
| Two racks | It ignores the new warning that the machine's own drive is nearly full. |
| Bugs 916 and 917, and the judge of restores | Stricter. Its operator now chooses a history when the status asks. |
| Bugs 186, 774, 781, 840, 881, 882, 910 to 913, 915 and 918 | As strict or stricter. Bug 860's old schedule is still expected to fail, as bug 1040, and passes for a PC. |
| The guests' and the relay's, and all that lost the FUA argument | As strict. Some wait for a condition first, and the random migrations have gained a disk, saves and a reboot. |
| The API's, with TLS in place of signatures | As strict, once a command that never arrives was put back. A replay may now leave its client with a true success. |

## Against fa0616ac, at 50118369

Another model, which wrote none of these tests, read them again. It tightened none.

| Test | Verdict |
|---|---|
| [The excuses](#excuses) | No excuse for `ForcedOut` or `needs_force` is left. The other rows weren't read again, but for two racks. |
| Seeds 453 and 14660, and bece2d24 | Both seeds and both forced schedules are still there. They weren't run again without their fixes. |
| Two racks | As strict about racks. It excuses only warnings that are true of the machine: CPU, a slow drive, and a full file system. |
| The three tests of merging | New since fa0616ac. Looser than at first, and what they asked for is gone: nothing merges in the background. So 1.2 times after 50 power cuts is shown only with the default cache and no snapshots. |
| Bug 914's | New. Narrower than at first, but rightly: a stray counts as silent, and a disk may wait for a silent host. It fails if too few layouts qualify. |
| The membership's scripts with `confirm-history` | New, but for the simulator's `a_removed_host_beside_two_*`, which needs that word where fa0616ac needed none. That is bug 1000, and is listed. |
| The membership's storms | Within two losses, five voters get no new word. Fewer get `confirm-history`. **Beyond two losses they are looser:** any split between eras is excused by restoring all hosts. |
| The audit's operator | **Still looser.** It gives `confirm-history` whenever it is asked. A stricter rule can't be shown to be reliable on real processes in a few runs, so it was left. Each use is tallied. |
| `histories_false_word` | New. Two strays are what the fault model bears, so the narrowing is fair. The tests run only its two variants, and this review didn't run it. |
| `is_stuck`, in that model | **What it excuses is real,** and is now [bug 1560](bugs/1560-a-loss-after-an-interrupted-resume.md). |
| Those of bugs 186, 284, 774 and 781, and `resting` | As strict or stricter, going by their authors' accounts. |

## Tests that changed between 6fad4a4a and 50118369

| Test | Verdict |
|---|---|
| `access`, `secrets` | As strict. A search is repeated only if it lost a file and found nothing. |
| `slow_requests` | Stricter. Its wait begins once the node has read the writes, and none may have been answered. |
| `voters`: rolled back, and shrunk to one | As strict. They wait for the epoch that they compare with. |
| `voters::two_emptied_voters_*` | The same assertions. It no longer meets, by chance, a survivor that has only accepted the last epoch. |
| Guests' lists of files | As strict. Only a line that is half written is left out. |
| Guests' CPUs, and the report of a stuck test | The same workloads and limits. Guests with two CPUs boot on one. |
| `space`, `confirming` | Stricter: the same schedules, and bug 1420's must now pass. |
| `scripts/test` | The same seeds, and a failure of either batch still counts. |
| `scripts/starve`, which CI doesn't run | **Looser above 3,000 disks:** the last 1% may take 120 s, where all had 60. That is the goal for that size. |

## Where the excuses and gaps stand for 0.3.0

| Test | Outcome |
|---|---|
| The swarm beside a slow drive | Its excuse for bug 186 is gone. Service is required beside a drive that takes up to 1.1 s for each operation. |
| The audit's operator | It gives `confirm-history` only where its own faults can have made that due. |
| Bug 881's test | Still expected to fail, since the bug is open. |
| The three tests of merging | They stay as they are, since nothing merges in the background. |
| The membership's storms | A split between eras is no longer excused by restoring all hosts: `accept-loss` must end it, and the others must then join. Two of the first 2,500 seeds had one, and both passed. None of CI's 100 has. |
| `--restores` | It now has requests in flight, lost messages, late hosts and hosts that are left out. Its other gaps weren't looked at again. |
| The swarm on full drives | It no longer makes room before it reads. Bugs 166 and 523 are open, and need the two excuses that are left. Its operator's rule for four keepers is unchanged. |
| NBD's `schedules.rs` | Bug 306 is open, and its excuse stays. |
| The device of rubbish, and two racks | They stay. ext4 chooses when to fail, and those warnings are true of the machine. |
| Scripts that pass over seeds | `unmounted` chooses its seeds by placement, and its commands must then succeed. In `eras`, an open may fail only if the absent host keeps the name's shard, and enough seeds must suit. Two of `salvage` check what they read in the seeds that they pass over. |
| Pinned seeds | Each has a forced schedule beside it. |
| The models | Bug 1560's stop is no longer allowed, and salvages have a model. That of epochs leaves out bug 136, which is open. The vhost-user hand-over has none. |
| `scripts/starve` | `flood` must overload the fleet. It still isn't in CI, and nor are `scripts/migrations` and `scripts/next-release`. |
| Tests that failed once, and limits in real time | [Unchanged](flaky-tests.md), and not run again for this. The wait that was added after a save hung was read, and is as strict. |
| The swarm's stopwatch | It accused a node whose clock was 4 to 5% fast. An error is now also in time after the full 25 s by the node's own clock. No seed was found to show that. |
| The audit's relays | Its scenario `relays` kills them all, and three trials passed. Their guests may hang, and get no other new excuse. It still checks no log of dirty pages. |

### Eight gateway threads

Real nodes in tests have the default number, and random seeds have up to four. Scripts had one. With `KELPIE_SIM_GATEWAY_THREADS=8`, 226 of those about gateways were run, and two failed. CI now runs about 200 that way too.

- Bug 1080's test has lanes 512 times too small, and with more threads their queues refused thousands of calls. With the real bounds, eight threads and 2,000 disks, no lane filled and every disk opened in time. So that test's lanes now grow with the threads.
- Eight clones that boot together fetched their image 1.56 times, where one thread stays under 1.25. Every read was right. That wasn't traced, and `reads::` keeps one thread.

### Twelve members and more

`kelpie-sim --fleet` gives a seed 12 to 16 nodes and more slow links, so that the rules for [hot spots](short-of-cpu.md#hot-spots) apply. Its first 128 seeds found nothing. How often a node became a hot spot wasn't counted.

### The proof of three copies

Few seeds have a home that lags just after health was `ok`. So that proof was also tried on every object of every check, in 60 seeds. It never found a copy missing. In one seed those checks didn't finish in time, which wasn't traced.
