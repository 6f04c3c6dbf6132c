# A network that never stops losing messages

**The problem.** The swarm turned message loss off while it waited for health, and we had called its failures "the simulator's own fault".
That was wrong: among 600 hosts some link is always bad. With loss left on, 44 of 50 seeds failed at 1%, and 16 of 50 at 0.1%. There were three causes.

- A long call whose request or reply was lost waited out its whole limit, from 30 s to 5 minutes, because its node went on answering pings.
- One broken connection made `check` report a missing copy. On real processes, with 1% of packets answered by a reset, `check` failed in the same way.
- `status` needs a report from every node, and asked each once.

**Chosen** ([the rules](../docs/internals/epochs.md#lost-messages)). A quick call is sent up to four times. A late long call is asked after, on its own lane, and sent again
only if the node isn't working on it. After that, none of 900 seeds failed at 1%, and none of 400 at 0.1%. Steady loss then stopped being an excuse for
any error in the swarm, except that a client with 2 s of patience may give up on a message that is held for 5.

Only thought about: resending long calls on a timer. It is simpler, but it multiplies the largest messages just when a node is slowest.

**What the stricter tests found next.** Each was seen in the simulator.

| Fault | Cause | Now |
|---|---|---|
| Voters that all had to answer went 45 s without a decision, at 5% loss | one lost message ended a round | each step is sent up to four times |
| Three hosts, one emptied, and a cut between the others: never admitted | only a non-member could relay the votes | any node with an epoch relays them |
| A dead voter never went out, among four with a cut | the cut's two ends accused each other, so neither counted as sound | one accuser shows only a link |
| Writes timed out across a cut, with the lanes scaled down | a relay held each lost call for 60 s, and filled up | the relay asks after it too |
| An emptied node never joined | one join address had moved, and the other was behind the cut | it joins through a caller that lists its name |
| Takeovers on three hosts took over 5 s | with no spare keeper, each lost message cost 1 to 3 s | those calls are asked after too |

On real processes, `check` still failed now and then: a connection that was reset as it opened had calls refused for 100 ms, which took all four resends. With 2.5% of packets
reset it failed 4 runs of 4, and passed 4 of 4 once it paused and tried again. And one seed in 3,000 failed a write 9 s after health was `ok`. We infer, but haven't shown, that
write-back was waiting on a broken link while pings took the relay; such a call is now sent again by the relay.

On three hosts with a lasting cut and 1% loss, which is the worst mix that we found, 13 of 500 seeds failed before the table's last three fixes, and none of 1,000 after.

**A wrong answer.** With rollbacks allowed on three hosts, one seed in 700 with a lasting cut let an ended export in to a deleted disk. The two keepers that had destroyed
its log counted as having lost it, and a rolled-back third supplied an old copy. Such a takeover [now asks the catalog](../docs/internals/log.md#a-log-that-was-destroyed). The log's model destroys no logs, so it couldn't see this.

**The operator.** The swarm now takes two losses at any size, counts no silence as a loss, never mends its cut, and never runs `accept-loss`. It runs
`member remove` only if its own record of faults shows that a set may have a member that is gone for good and fewer than three above doubt
(`swarm/nemesis/operator.rs`). That condition is necessary and not sufficient: whether repair got there first depends on timing, and a fault
that can silence any node is taken to have silenced all. The operator was called in 16 of 1,000 seeds.

Our first condition was tighter: it took a set to have five members whenever five hosts were undisturbed. One seed in 1,000 showed otherwise. A log that is made while one of
its five keepers is slow starts with four, with no stand-in, and if two of those are then lost, one for good, it waits for the operator. So a slow node now counts against the set.
Seating a stand-in instead would close that case, and hasn't been built. That alone would let a paused node excuse any wait, so the operator now also reads the nodes'
sets, and acts only if one of them has fewer than three members that were neither lost, rebooted nor failed by their drives.

**A test that passed by luck.** Our first change moved the random draws, and the storm's test failed: guests' p99 more than doubled during repair. We guessed at the
new pings. But the old code missed that goal in 5 of 8 seeds, and the test's was one of the other three. Recovery doubled its chunks after each one, before it had measured the link.
It now waits for 17 samples of a size, and none of 12 seeds misses.
