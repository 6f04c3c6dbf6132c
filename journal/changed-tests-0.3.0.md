# Are the changed tests as strict?

A model that wrote none of these changes read each change to an existing test, judge, model or fault script from 656a8b30 to dd9e5c07, and those of 1f76c8e2, 229b7bbe and 7730a857. It built nothing and ran no test, so the edits below are untried.

## Looser

| Test | Why | What would make it as strict |
|---|---|---|
| `budget::the_most_connections_that_a_node_takes_…` (bug 1884) | It passes because its load changed: all accounts now open before any takes memory. In the old order they hold about 200 MiB by arithmetic, against a limit of 128. | Keep the old order as a second test, expected to fail. |
| The swarm's `drop_later_news` (bug 2117) | Lag on a new or down home is excused with no proof that three copies exist elsewhere. The moment still counts as checked. | Drop such a finding only if three nodes, homes or not, have that version. |
| `log::tests::a_{small,large}_append_…` | The drives are twice as fast, and the limits the same. A whole 4 MiB frame now takes 8 ms, within the limit of 10. | Go back to 256 MiB/s with 8 and 10 ms. Halve only the floor of 170 MiB, as blanking's cost. |
| `listings_take_turns` (bug 1886), removed | Its replacement asks for one listing at a time, so it would pass with no turns. | Hold `find_disks` in the stub, begin 256 listings, and require at most four inside. |
| `left_out::*`, once in `mistaken_histories` (bug 1728) | Asking for a fork is justified. But 32 seeds became 2, and during the fork only slot 0 is checked for undone writes. | Run the first two tests on 32 seeds, and compare every slot. |
| The model of rivals, "the real cluster goes on" | It had no exception beside ghosts. A real minority may now stop, by an exception that nearly restates the shipping rule. Splits are wholly exempt. Drills, strays and "ghosts stop" are stricter. | None that keeps bug 2232's fix. Add that a real majority never yields to ghosts, nor the larger side of a split. |
| `scripts/starve flood` | Only the last of up to four floods is judged, and a collapse with a short median wait is run again. Coarser steps can also lower the best rate. Requiring an overload is stricter. | Fail as soon as any flood is under `kept * best`, and step by 1.4 again. |
| `scripts/starve power-cut` | Served guests no longer hang up in mid-run, which lightens the tail under the same goals. | Have each crowd hang up when its `wake` ends. |
| Cluster `resuming::three_hosts_go_on_…` (7730a857) | It no longer requires the command to name what is still stopped, and no other test does. | Require "Still stopped:" or "missing: n0, n1.", and that the disk doesn't open before `--yes`. |
| `sabotage::confirm_unread` (229b7bbe) | Missing copies now do in place of lost data, so no case need reach the loss. | Require "unreadable" of at least one of the four. |
| The swarm's small bounds | Connections met their bound at 2 or 4 records, and now at over 1,024, which no seed reaches. | Use 0 or 1 for `pending_attachments`, except under `--fill`. |
| `wal::space::a_slow_log_pins_…` | The limit on bytes written is doubled, for blanking. Its headroom is about the same. | Count blanking apart, and keep the old limit for the rest. |

## The rest

| Test | Verdict | Why |
|---|---|---|
| The judge's wait beside rot (1f76c8e2) | as strict | It gives the 3 s that `check` gives without rot. A copy that is still behind fails. |
| `damage::status_warns_…` (229b7bbe) | as strict | Only the cleanup changed. |
| `--restores`, and its test in `seeds` | stricter | Narrower excuses and more faults. Its seeds have shifted. |
| The swarm's `--fill`, slow drives and list of failing seeds | stricter | Excuses have gone. The operator whom `--fill` now calls is that of every other wait. |
| `three_hosts_resume_only_all_together`, `quorum`, the swarm's resumes | as strict | They required bug 2230. The first two now require the wait. |
| Bug 1931's expected failure, now `unmounted::*` | as strict | Real mounts show the refusal, and the simulator that it loses nothing. No test covers a host that keeps no note. |
| `last_frames::*`, once in `resuming` | stricter | A true torn write, either page, and exact reads. |
| `flip_bit`, `drives`, `wal::damage` | as strict | Faults still hit only pages in use. |
| `wal` `reopen_and_check` | stricter | No doubt may be left. |
| `wal` `hiccups`, `rereading`, `the_queue_is_bounded` | as strict | A wrong body still fails, and the bounds are the same. |
| `overload` (bug 1582), `dead_writers` (1601), `regressions::full` (166) | as strict | Still expected to fail, with the same load, share of capacity or total bound. |
| `keepers_reserve`, vhost's `a_read_passes_…` | stricter | They must now pass. The stub says that it lacks space, as a full disk does. |
| `snapshot_sockets` (bug 1841) | stricter | The old test named no customer. The new one has the exact share of both kinds. |
| `full_keepers`, `evacuations`, `full_takeovers`, `removals`, `reservations`, `returning`, `incumbents`, `links`, `short_of_cpu`, `wal`'s burst, bug 1730's test | stricter | Expected failures must pass under the same load, or more is asserted. |
| `restores::hosts_that_an_early_confirmation_…` | as strict | It follows the new advice, and reads the same blocks. |
| The models of epochs, histories and logs | stricter | More scenarios and steps. |
| Cluster `formats`, `backups`, `package` | stricter | More archives and checks. |
| `rivals`' helpers, `with_link`, the stub node, `keep-folders`, `known-issues` | as strict | No assertion changed. |

## New tests

| Test | Weakness |
|---|---|
| `host_limits::a_node_that_can_open_no_file_…` | It waits for "Too many open files", which a failed `accept` can log first, and then asserts another line at once. It should wait for that line. |
| `roles::listings_that_are_not_read_…` | It goes by real time: the last listing must outwait a 10 s limit, and be built, within 28 s limits. |
| `sabotage::confirm_unread_in_random_schedules` | The seed that catches the rule isn't run again unbroken, so any other loss would pass it. |
| `keepers_reserve::trims_on_full_drives_…` | It now stops after 4,096 rounds even if no trim was refused, so it may never press on the reserve. |
| `removals::of_two_drains_at_once_…` | It also passes if both are refused. |
| `seeds::random_restores_…` | It doesn't require that a host was ever left out. |

The journal says that tests of bugs 165, 166, 612, 1713, 1841, 1931, 2270, 2272, 2273, 2274, 2362, 2365 and 2368 weren't run without their fixes. No new test lacks an assertion, and a search of the product's changes found no debug switch.

## Later changes

A model that wrote none of them read the changes from dd9e5c07 to 63010a43. It built nothing and ran no test.

| Test | Verdict | Why |
|---|---|---|
| Cluster `power_cuts::snapshots_of_volumes_…` (c7a503ae) | looser | Allowing a fork is justified by bug 1728. But `accept-loss --keep` may be given for any stranded disk, even a new one or one that n7 didn't keep, so nothing requires that those need no operator. Each restored block is also overwritten before it is read, so a loss by that command would pass. To be as strict, give it only for `kept_by_last`, and then read the backup's image before writing. |
| `--restores` deletes `recovered-…` disks (129cf3e1) | looser | A seed that failed with bug 2278 now passes. It takes 80 s of bad health, and named disks are still read. But it counts every stray folder of the seed, wiped ones too, and needs only one kept stray, which may be a drive. So it can excuse the two strays that are borne. Count only hosts whose stray folders were kept or are present, and require three. |
| Seed 387, and `known-issues` | looser, as a known bug | The seed is expected to fail, with one exact complaint (bug 2370). A pass or any other failure fails the run. |
| `keepers_reserve::trims_on_full_drives_…` | stricter and looser | Trims must now be refused. It no longer opens an idle disk, or writes a new one after the deletion. Add those back. |
| `rivals::given_up::logs_that_a_rejoin_…` (f2199eca) | as strict | The test was wrong to require a block whose three copies it gave up. Seed, faults and assertions are the same. |
| The audit's `confirm-history` (d256eb49) | stricter | It keeps every old condition and adds one, and `confirm-voter` is unchanged. Any earlier removal in the run counts as a reason. Its author didn't run it. |
| The model of histories, and bug 1560's test | stricter | A new scenario, a narrower excuse, and an expected failure that must pass. An interrupted resume is still excused with over two takeovers, or a loss other than an emptied host. |
| `overload::a_surge_…`, `unmounted::*` | stricter | Deeper queues, and one more kind of mount. |
| `scripts/test`, the stub node, the simulator's drives | as strict | A starved fleet was added to CI and taken out again. The rest only adds hooks. |

Two excuses of `--restores` came earlier, in 3c2e1aad. That for a damaged disk's snapshot is narrow, and `check` must name it. That for bug 2276 hides any nameless disk in a removal's stakes once a stray was kept, but every disk is read afterwards.

### What became of the rows above

| Row | State | How |
|---|---|---|
| `budget::the_most_connections_…` | mended | The old order is back, expected to fail (bug 1884). |
| `log::tests::a_{small,large}_append_…` | mended as a test | Drives have 256 MiB/s again. The old limits are expected to fail (bug 2202), and the passing tests allow twice as long. |
| `listings_take_turns` | mended | Of 16 held listings, exactly three may be inside. |
| `left_out::*` | mended | The first two run 32 seeds, and every slot is compared. |
| The model of rivals | mended | A real majority never yields to ghosts, nor the larger side of a split once it has removed the other. |
| `scripts/starve flood` and `power-cut` | mended | Any flood under the goal fails, steps are 1.4, and guests hang up. |
| `sabotage::confirm_unread`, and `…_in_random_schedules` | mended | A block must be lost, and the seed must pass unbroken. |
| `wal::space::a_slow_log_pins_…` | mended | The old limit is back, and blanking has its own. |
| `host_limits::a_node_that_can_open_no_file_…` | mended | It waits for the right line. |
| `keepers_reserve::trims_on_full_drives_…` | mended | Ten rounds must meet a refusal, but see above. |
| `removals::of_two_drains_at_once_…` | mended | Given in turn, one must pass and one be refused. |
| The swarm's `drop_later_news` | mended | Three hosts, homes or not, must have each change that the disk needs. |
| The swarm's small bounds | mended | Connections have 0 or 1 records of their own, unless drives stay full (bug 166). |
| Cluster `resuming::three_hosts_go_on_…` | mended | It must name what waits, and the disk mustn't open before `--yes`. |
| Cluster `power_cuts::snapshots_of_volumes_…` | mended | Only disks that n7 kept get `accept-loss`, and each is compared with its backup before it is written. |
| `--restores` deletes `recovered-…` disks | mended | Only after three hosts have been on stray data directories at once. |
| `keepers_reserve::trims_on_full_drives_…`, again | mended | It opens an idle disk, and writes a new one. |
| `seeds::random_restores_…` | mended | A host must have been left out. |
| `roles::listings_that_are_not_read_…` | still weak | Unchanged. |

## From 36941e40 to f06f7552

A model that wrote none of these changes read them. It built nothing and ran no test.

| Test | Verdict | Why, and what became of it |
|---|---|---|
| Those that empty two voters beside a reboot, and the operators of the swarm and the audit | looser | They give `confirm-voter`, which bug 2237 requires. The audit also counted an emptied drive of objects, and no longer does. Two in `last_frames` got the same word after the review. |
| Guests' migrations | looser, then mended | They overwrote a wrong page that no relay had touched, and now leave it to the old checks. A destination is still held while its pages are compared, which moves faults away from its first requests. |
| Bugs 534 and 2492 | justified | They required those bugs. |
| The swarm's stopwatch | looser | An error may also come after 25 s by its node's own clock, which is all that the node can know. |
| The audit beside a killed relay | justified | Stalls aren't counted from then on, in a new scenario only. |
| `up`'s test of bug 625, and the backup that falls back to a full one | weak | The first never saw the cluster return, and now reads its disk back. The second has only a mock's refusal. |

## From f06f7552 to 05781b6d

A model that wrote none of these changes read them, and ran those that it mended.

| Test | Verdict | Why, and what became of it |
|---|---|---|
| The membership's `needs_confirming` | looser, then mended | It took any voter that hadn't answered for an emptied one. It now goes by the hosts' folders. |
| `migrations::a_host_in_maintenance_…` | looser, then mended | It became an expected failure (bug 2547), which skipped its last check, that a named run is still suspected. That check now comes first. |
| `interrupted_resumes::hosts_that_boot_…` | weak, then mended | Its late hosts had 5 s less. Its cases with a stopped host passed without bug 2402's second fix, since the takeover gave up before that host was marked down. |
| Two in `last_frames` | justified | They give `confirm-voter`, which bug 2237 requires. The second would otherwise pass for the wrong reason. |
| Guests' memory, the audit's emptied hosts, `--restores`, `losses`, `power_cuts`, and bugs 692 and 2276 | stricter | An excuse has gone or narrowed, or a sentence must be exact. |
| `addresses`, and the simulator's `boot` | as strict | A helper was split out. |

The fixes of bugs 621, 625, 2050, 2427, 2453, 2454, 2541, 2544 and 2546 were then taken out behind a switch, and each one's tests failed. Bug 2081's wasn't.

The product's changes were read for regressions too, with the fixes of bugs 534, 2300, 2402, 2404, 2406, 2495 and 2496. One suspicion was that bug 2423's fix leaves health `ok` while one of three hosts has no drive.
The simulator refuted that: with or without data, and with the drive dead or removed, health was `degraded`.

## From 05781b6d to 3a096707

The same model read the other developers' changes to tests and to the product. It ran only the scripts of interrupted resumes. Its own changes, which are those above and in [the list of excuses](loosened-tests.md#where-the-excuses-and-gaps-stand-for-030), had no second reader.

| Test | Verdict | Why |
|---|---|---|
| Bugs 1995, 2063, 2407, 2408, 2425 and 2488 | stricter | Expected failures must now pass, with the same workloads. |
| `members_that_boot_under_one_hostname_…` | justified | It required `ok` where bug 2575 forbids that. It now requires that one problem, a write, and `ok` after the advice. |
| The model of histories | looser, as a known bug | It allows a stop when a second resume cuts a reseating short (bug 1600). That excuse goes by the state, so it holds in the older scenarios too, which passed without it. |
| `failed_tries_at_creating_disks_…` | as strict | It reads the same count from the nodes' metrics, since a status now looks again. |
| libvirt's guests, a `sed` in `saves`, and the fake sockets | as strict | No assertion changed. |
| The fuzzer of peers' replies | wider and narrower | It reaches every thread's replies, but still edits only one of the first 256. |
