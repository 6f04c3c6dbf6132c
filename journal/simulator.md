# The simulator, and what it found

`crates/testing/sim` runs real nodes on `crates/testing/sim-env`. One seed draws a cluster of 3 to 9 nodes, up to three tenants, a
subset of the commands and faults, and a few episodes of trouble. Then the faults stop, and health, every block,
`check`, leaks and finally an empty cluster are each owed within two virtual minutes.

    cargo run --release -p kelpie-sim -- --seeds 0..10000    # lists the seeds that fail
    cargo run --release -p kelpie-sim -- --seed 74           # one, with logs; --log trace shows every request
    cargo test -p kelpie-sim --features sabotage             # scripts, and rules broken on purpose

## Choices

- **Judge as it happens**, from a list of writes for each sector. A wrong read stops the run at that instant, so the
  end of the log is the scene. A search for a linearisation afterwards was only thought about: overlapping writes of
  one attachment take effect in the order of their issue, so there is nothing to search.
- **Snapshots are judged lazily.** Each starts as the set of what it may hold, and narrows when it, a clone of it or a
  rollback to it is read. Reading each at once would force a checkpoint, and hide snapshots that are only in the log.
- **Faults wait for something to happen.** Requests take milliseconds and a run takes minutes, so a fault at a random
  time would hit an idle cluster. Instead it stirs up the clients, or waits for a command or a save, and strikes then.
- **A process for each seed**, because a release build aborts on a panic.
- **Cost.** The first version took 0.8 CPU-seconds a seed. A fifth was the system's allocator, and a few seeds with
  fast tenants made 20,000 requests. With mimalloc, and deep queues made rarer as a seed's writes mount up, it is about 0.3.

## Bugs

Seeds are those of the day, and have shifted since. All but the fifth have a script in `tests/sim/regressions`.

| Seed | Seen | Cause, and fix |
|---|---|---|
| 74 | **A flush succeeded on a gateway that had been replaced.** | The loser of a race for a log released its higher generation, which the keepers had never promised. From then on they answered the winner's renewals with yes, and recorded no lease. A release now counts only for a generation that was promised. |
| 16 | **A delete was refused, and then happened.** | A delayed copy of the request arrived after the client had left. Refusals now go in the log, and use the ticket up. |
| 413 | A create was refused, though it had made the disk. | The second try's reservation was gone when its message was repeated. The answer now rests on who has the name. |
| 41, 183 | Health never returned: patches for ever. | Write-back landed after its object was freed. Each home proved its patch dead, dropped it, and in the same breath asked the others for it. |
| 5895 | Health never returned: a move that never ended. | It waited for an ordinary append to a late keeper, and only background appends woke it. No script: it needs a log that nothing touches afterwards. |
| 3564 | A disk was stopped, and not listed as stranded, so nothing could be done. | Its keepers were all up, but two of four had been rolled back. Keepers now report what their last look found. (The first version of that fix remembered it for too long, as seed 10616 showed.) |
| 6486 | Agreement halted for good with three of five nodes alive. | A voter came back, and its own vote decided the epoch that put it out, leaving two live voters of four. |
| 6978 | Health never returned: patches of a deleted disk. | One keeper missed the deletion, and its old checkpoint spoke for all. The round that should have told it went up by id, and never came round while new disks were being made. |
| 15825 | Logs were left long after everything was deleted. | Each repeat of a create makes a log and gives it up, and keepers dropped only one such log in five seconds. |

Found by reading, while working out what the judge may assume: after a lost turn, a FUA write that had never been
answered was re-appended as answered, so a read could have shown it and a crash then lost it.

Review found three more that no seed had shown: a guest fenced over a snapshot that came *before* its cached writes (34e3eff),
a burst of writes braked for minutes at a tiny checkpoint's pace (4923d9b), and a `check` that passed a disk after looking at
one inode page (45491d1). All four now have scripts, each seen to fail with its fix undone. So does the rolled-back founder
of [the models](models.md). Their early retirement (3b389db) has none: 60 timings of a power cut during a move didn't show it.

After these fixes, seeds 0 to 20,099 were clean, at 0.28 CPU-seconds each.

**Open: seed 20100.** Agreement was halted by the loss of two of four voters, and a survivor then came back at a new
address, which no epoch could record. To the other nodes' `status` it was silent, yet `accept-loss` refused to count it
as lost, since it answers the voters. The command worked only through the node that had moved.

**Seed 1099.** Two rollbacks stranded a four-seat log, and `accept-loss` reported success without touching it: the command
makes a new epoch, and a log counted as hopeless only under the epoch in which it was found so. It is now looked at again.

**100,000 seeds** (1,000,000 to 1,099,999) were run once, on commit 85886b3. None gave a wrong answer or lost a write. Two never got
back to `ok`, for one reason: with agreement halted, `status` didn't ask a node that was marked down, so it showed as silent, and
`accept-loss` then refused to call it lost. `status` now asks those nodes too.

**Found by a flaky test of real processes.** With every drive full, `disk delete` sometimes never finished. When the keepers' files
filled before the stores did, a refused write stayed uncommitted in the log, and the delete waited behind it. We had seen this
coming and thought it too rare to matter. Such writes are now [abandoned](../docs/internals/log.md#full-keepers). That alone
made the test fail more often, 3 runs of 12, at a read: the new takeover found no room even for its START. The keeper's reserve counted on
growing its files, by a figure for free space that was a second old, and the store had filled the drive meanwhile. The simulator's figure is
exact, so it never saw this. The real one now is too, on a drive that is nearly full. A review of that
change found two ways for it to lose writes, both fixed by reasoning and without a test: a record that damage brought back could pass for
re-accepted, and answered writes were given up for a delete that might then never happen.

## What we took for no bug

Both of these were bugs, and [the swarm no longer spares them](lost-messages.md).

- 24 of the first 120 seeds never got back to `ok`. Nearly all were the simulator's own fault: it went on losing
  1% of all messages while it waited, and then health is right to complain.
- A log made while a node is away has four keepers, and losing two of them strands it (seeds 85 and 441). The data is
  there, and an automatic way out would be a new kind of takeover that no model has checked. So it is a stated limit:
  the simulator runs `accept-loss` as an operator would, and still demands every saved write.

## Would it notice?

How many of 40 seeds failed with one rule broken, on an early version of the fault mix:

| Rule | | Rule | | Rule | |
|---|---|---|---|---|---|
| StaleInodeRange | 40 | CommitOnTwo | 26 | IgnoreFence | 4 |
| IgnoreOverlap | 34 | IgnoreHolds | 11 | IgnoreAuthorOrder | 2 |
| IgnoreSnapshotFloor | 32 | DropSurplusUnconfirmed | 9 | IgnoreLease | 1 |
| CheckpointOnOneCopy | 32 | SkipLogSync | 8 | SkipStoreSync | 1 |
| TrustRestartedKeeper | 29 | IgnoreVersion | 6 | MoveWithoutTail | 0 |

Seeds caught TrustRestartedKeeper for a poor reason (health never returned), and MoveWithoutTail not at all: its
window is a few milliseconds. Both have scripts that lose a saved write. `tests/sim/sabotage.rs` covers all fifteen.

## What it doesn't see

Real time, threads, the kernel, TLS, NBD and vhost-user. Requests below 512-byte alignment appear only in one script.
Disks are sparse and small, so nothing that needs gigabytes happens. Health under load is asked for only once the
network is clean.

## Seeds 200,000 to 230,000

These were the first with lulls and lasting cuts in bulk. Five failed, for three causes, and each has a scripted test now.
The fixes were made on the way, so only the seeds from 214,000 on ran with all of them.

- **A snapshot that never ended** (three seeds). A `writeback` disk's gateway was dead. The writer that waits 17 s for it
  rested meanwhile, so the next try went to another node and began the wait again. The wait now uses the lease.
- **26,000 empty epochs.** Two nodes were overdue to go out, which restarted voters may not decide, so one voter decided
  nothing every 4 ms. Each epoch sent the news of the restarts back to the first voter, which a cut kept from deciding.
  A pause after an empty epoch was tried first, and the scripted test still failed. Wishes now also move on to the next voter.
- **A slow refusal.** With four keepers and a cut, a probe heard only two speak for another's lease, and waited a second
  for the fourth. Half the seats now end a probe.

**Seeds 355 and 551 of d43331b** stopped failing as other commits moved the random draws, which proves nothing. Replayed there, 355 is three
keepers starting during bad reads, and 551 is the snapshot that waited for an absent gateway for ever. 551 passes with b8a68f2 added, and 355
with a724243 as well. Those fixes shift the faults' timing too, so the scripted tests remain the real evidence.

## Keeping up the pressure

Lulls and lasting cuts were added to the same 64 seeds a core, and seeds with a cut had no unaware rollbacks at all. So fewer faults met busy disks.
The sweep now has 168 seeds a core, and a test checks that 64 of them have neither. On eight cores:

| Seeds | How many | Faults | Unaware rollbacks |
|---|---|---|---|
| 0 to 511, with lulls and cuts switched off | 512 | 5,622 | 65 |
| those of 0 to 511 that have neither | 222 | 2,487 | 38 |
| those of 0 to 1,343 that have neither | 550 | 6,008 | 86 |
| all of 0 to 1,343 | 1,344 | 13,991 | 166 |

Under a cut, rollbacks are now allowed as far as the promises go: the far end counts as one of the two, and three hosts get none.
Of the first 10,240 seeds, 513 have both a cut and that fault in their plan. They made 143 such rollbacks, and all passed.

## Three failures that were the tests' own

**"status took 9.25s"**, in one seed with `WrongClock`. The seed has shifted since, and 400 seeds with little but wrong clocks didn't
bring it back. A script did, at 3.5 s. The simulated clock turned each sleep into a true time once, at the rate of that moment. When
the clock then ran 20 times as fast, the sleep of 400 ms lasted up to 8 s by it, which no kernel does. Sleeps are now set again when
the rate changes. That is the likely cause, since 9.25 s fits a status's waits of 1.5 s and 400 ms, but the seed itself wasn't replayed.

**The check that can't read an inode** had its holders return after 3 s, and failed on 7 seeds of 40, each time with a right and whole report.
They now return when the check first asks for their copies. That passes on 40 of 40, and fails with the check's guard removed.

**The storm of a hundred nodes** failed once on a branch, and no output was kept. Seeds 2 to 60 all pass. Its tightest goal is that p99
at most doubles during repair, which after one host's loss is the fifth longest of about 490 writes. That ratio was at most 1.7.

## A rule that seeds caught only by luck

`IgnoreAuthorOrder` needs two takeovers in a row, with one keeper away for the first and a longer tail on it. By now 2 seeds of 600 caught it, so its test of 400 seeds failed on an unrelated change.
We tried two ways of having the swarm arrange that, and they caught it in 3 and 2 seeds of 300. Neither was kept. A script now catches it every time, and the seeds are no longer asked to.

## Operators, old folders and slow syncs

With `--chores`, seeds add *chores* to their faults (`nemesis/chores.rs`): nodes are added, drained and undrained, retired, evicted and replaced; folders that were removed or replaced start again; two nodes go back to their oldest backups;
recovery is paused, limited and resumed; syncs take seconds, or all fail; and a drive is drained, undrained or forced out while one stalls or opens late. Most such seeds with three or four nodes grow and shrink. `scripts/test` runs eight of them for each core.

- An operator's command is given amid the faults, and then repeated until it is known to have worked, so that the budget knows the members. Nobody confirms or removes on a list of members that isn't the true one.
- A slow drive stays after the other faults are undone, until every log has been taken over. That is what found the rest of bug 48, and bugs 185 and 186. It leaves out the cases of bug 186, which is open.
  Only syncs of up to 2.2 s stay on. Those of 3.8 and 5 s failed 9 seeds of 2,450 before the last fixes to bug 48, and have had under 800 seeds since, so for now they end with their episode.

Every seed has these, with or without chores:

- Whenever health is ok, every disk is checked for three good copies while its guests go on. The check is left out between episodes only if the next fault is, or may be, a loss, a rollback, a power cut or harm to a drive, which it would delay.
- There are as many more VMs with `writeback` disks as there were caching tenants when bare names still cached.
- A node that went before the last healthy moment is removed only on advice, as before, and now only after harm to a data folder: harm to a drive of objects can't lose a keeper's seat.

Nobody has yet undone old fixes to see whether the chores find them.

## A new log of four keepers, with no fault

In seed 4006495 at d18e3b93, one of five keepers didn't answer a disk's creation within 100 ms, under a loss of 1% of messages, and the log began without it. Two of the other four were destroyed 9 ms later, one of them for good.
`status` advised `member remove`, as [the limits](../docs/internals/audit.md#limits) say it will. But the simulator's operator never came, since it reckoned that only a fault can leave a keeper out.
It now also comes if the seed loses messages, and a set of exactly four really has fewer than three members above doubt. A host must still be gone for good and named by `status`, and every saved write is still demanded.

A tester who read the change found it less strict than before, and wider than its reason. In the two seeds of five that lose messages, any set of four is excused, with no evidence that a lost message made it so.
A bug that leaves a log with four keepers could hide there, though not in the other seeds. The checks of data are unchanged.

## Refusals for fear of an old QEMU

[Bug 570](bugs/570-forced-out-host-renamed.md)'s fixes added a refusal, which the swarm at first accepted after any detach, and then also after any fault. It now judges each node that the refusal names.
That must be the source, or one for which a detach was sent. Unless it is the destination itself, there must also have been a fault since the disk was reserved, as only a fault moves a node. No seed's schedule changed.

## A migration that superseded itself

Seed 534 failed with "migrating gave RefusedOnRepeat(Superseded)". The check was wrong, and no node changed.

A migration to n8, which had lately joined, went through n5, which hadn't heard of it. The disk's log recorded the refusal, `NoSuchNode`, but took 2.4 s to commit it, and the tenant gave up after 2 s.
It sent the same ticket through n4, which knew n8, and was told `Superseded`. Printing the abandoned attempt's answer showed both refusals, under one ticket. That is the rule in [the API](../docs/api.md):
a refusal stops every earlier ticket, nothing has changed, and a client takes a new one. The tenant took itself for the only one to change the reservation, and forgot its own refusals.

It now takes a new ticket for an attach or a migration, but only if the answer was to a repeat, and that very ticket went to a node that didn't know the one named. A migration must then have left no part at its destination,
which is a new check, and the next answer is judged as the first would have been. Any other `Superseded` still fails the seed. Somebody who didn't write this change read it, and found it as strict.

Seed 534 passes, and seeds 0 to 7 have the traces that they had. `regressions::commands::a_migration_that_was_refused_for_an_unknown_node_needs_a_new_ticket_once_that_is_known` pins the nodes' side.

## Seeds that ran differently the second time

In the first sweep of 0.4.0, seven of 6,528 seeds failed the check that a replay has the first run's trace: 1308, 1993, 2291, 3712, 4485 and 4762, and 151 with `--chores`. Only the release build did that, and it did so the same way in every process. The two runs' logs were identical. The debug build had other traces for every seed that was compared, though with the same virtual times.

We suspected state that outlives a run, and addresses, and found neither. Printing all that the trace hashes showed that task ids had slipped by two. A backtrace for each serial number then showed two sleeps, inside a shared ping, that made new timers in one run and kept them in the other. A sleep made a new timer whenever `Waker::will_wake` said no. That is only a best effort, and timers and tasks draw from one counter.

A sleep now keeps its timer, and only replaces the waker. All seven pass. Every trace's hash has changed, but the virtual times of seeds 0 to 5 are the same to the nanosecond, and three seeds that failed for other reasons still did. **Why the two runs differed in that one poll wasn't found:** it may be an extra poll, or another copy of the waker's table. Either now has no effect.
