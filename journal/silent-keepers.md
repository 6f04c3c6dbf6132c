# No timer stands in for a keeper's answer

**Problem.** After a power cut no keeper can prove that it forgot nothing. A takeover then went on with a majority, once the
others had been silent for 8 s. Outside testing restored one node in place and started two others late, and 9 to 22 of 100
disks lost saved writes, with health `ok`. Only one copy had been lost.

We knew. The model had it as an *assumption* (silent and rolled-back keepers are together a minority), the simulator's budget
of faults obeyed it, and the promises listed it as a limit. Three checks agreed with each other because each had been told the same
untruth. The lesson is to give a model a budget of faults and nothing else.

The same design made every restart look like a possible rollback. A folder remembered its last 32 lives to tell them apart, so 33
failed starts made an intact node count as rolled back.

## What was tried

All in `crates/testing/model`, with the assumption deleted: rollbacks, emptied folders and removals draw on one budget, silence is free, and a removed
node may go on serving writers that haven't heard of its removal. Each rejected rule is still there as a switch.

| Rule | Result | Switch, scenario |
|---|---|---|
| Go on without two silent keepers | loses a record, with one rollback | `SilenceIsNoLoss`, `holes` |
| Everybody answers, however many say that they lost the log | serves a log that has lost a record, though it could tell | `AtMostTwoLost`, `three_lost` |
| Everybody answers, and a majority speaks for a set | loses a record in a set of three: two store a move, and both are rolled back to before it | `QuorumOfThree`, `three_two_harms` |
| A founder's one seat is enough | loses the catalog when the founder is rolled back to its first day | `FounderHearsAll`, `founding` |
| Three speak for a set; else everybody answers or is removed, with at most two lost | safe | |

The last is safe in the 32 scenarios of the tests (up to 12 million states each), and in the first ten deep ones (up to 86 million). The other twelve were run later, at `7717497`, and are
safe too. The largest took over two CPU-hours and 4.7 GB. Scenarios with three keepers now get two losses, where they used to get one.

| Deep scenario, run later | States |
|---|--:|
| abandon_two | 4,914,673 |
| reaccept | 23,502,232 |
| four_abandon_rivals | 1,699,846 |
| move_and_two_takeovers | 19,192,299 |
| move_back | 7,509,664 |
| crossed_moves | 7,631,319 |
| three_tail_redirect | 18,797,422 |
| three_rival_moves | 10,389,886 |
| move_race | 10,873,185 |
| three_trimmed_race | 6,414,539 |
| three_joint_rivals | 24,963,705 |
| tail_move_race_with_rollback | 479,971,013 |

## Choices

**Three seats are a quorum, even of three.** The plan was to keep majorities, and only to require three for *leaving* a set. On paper
that needed a second way of counting, by node and not by seat, and a message for a rebooted keeper that isn't in the new set. It still left two holes.
A commit could rest on two old keepers and a newcomer that a later change of destination forgets. And two replaced folders could return with
markers that still vouch for them, and be a trusted majority. One rule closes all of these. Its cost is that a set of three stops while one of it is silent, even if other hosts
are up. So a create now waits up to a second for a fourth keeper, where it waited 0.1.

**A lost keeper's seat stays, vacant.** One intact keeper of three can then rebuild a log, which used to take `accept-loss`. Dropping the seat
(only thought about) would let the next takeover start counting losses from zero.

**The marker names the last frame by serial and a random number of the process that wrote it.** A serial alone can't tell two histories that forked at a
restore. A running hash could (not built), but would have to be carried across recycled segments. The marker costs one `pwrite` to tmpfs for each synced frame.

**Damage is noted in one entry for all logs.** Giving each log a new tenure is many writes, and the file stops reporting its damage once the first is durable. So one
random number is mixed into every tenure. A damaged body, whose key is known, costs only its own log.

**The run directory has a default,** `/dev/shm/kelpie-UID`. Without one, a restart of three nodes would wait for a dead fourth unless the operator had known of a flag.

## What went wrong on the way

- Making the quorum three everywhere made a gateway on three hosts with one cut link count as cut off. Two nodes then took a disk from each other for ever (seed 90, at the time).
  Judging who is cut off, and finding the writer, go by a plain majority.
- `accept-loss` began to end as "unknown". A salvage that arrived during an ordinary takeover shared its outcome, which was bound to be failure. The race was old; the timing was new.
- Restarts no longer move logs, so the swarm lost many of its takeovers, and none of 400 seeds caught `IgnoreAuthorOrder` (13 of 1,200 did). With half of its kills made reboots, 9 of 400 do.
- The new rule for a founder's set, that every member answers, replaced the old one that three hosts do. But a founder that is rolled back to its first day has an epoch in which it is the only member, so it took its own
  empty catalog over. The model has no epochs, and the test didn't reboot. A review found it, and both rules now apply.
- A body that was damaged on the drive was reported at every start, but never dropped, so the keeper was seated again with a hole in it. Found by reading.

## The price

After a power cut, the disks whose keepers include a host that never returns wait for `kelpie member remove`. So do those of a log with only two keepers left that haven't rebooted,
while a third keeper is silent. Against that, an upgrade or a crash now moves no log at all, where it used to move every log that the node kept.
