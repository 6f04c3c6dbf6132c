# Epoch agreement

This is the first design, which [paxos-for-epochs](paxos-for-epochs.md) has replaced. Some of the files and tests that it names are gone.

**The problem.** Five voters agree on each epoch through an existing Raft library. They replace themselves, they may come back
rolled back without knowing it, and a power cut must end without an operator. Raft assumes that nobody ever forgets.

**The library** is raft-rs, because it does no I/O and so runs in the seeded simulator. openraft runs its own tasks, and wasn't
tried. raft-rs builds without protoc on Linux (x86-64 was tried; its build script also bundles one for aarch64). It brings in
protobuf 2, which has a known stack overflow on hostile input; only peers that know the secret reach that decoder.

**Chosen: one Raft group for each epoch, to decide the next.** The usual shape, one long log with configuration changes, was only
thought about. There every restart of a voter would be a configuration change, a power cut would leave no trusted majority to
make one, and a rolled-back follower makes raft-rs panic on a commit index past its log. With a group per epoch:

- changing voters is just a field of the decision, and there are no snapshots or compaction;
- a seat is one life of one process, which really can't forget, so the everyday case is plain Raft;
- nothing ticks. An idle cluster makes no calls, a dead leader delays nothing, and the library's unseeded timeouts are never used;
- the rule for restarted voters is a filter on which answers Raft is shown (`quorum.rs`, `round.rs`).

The price is an election for each epoch, three round trips instead of one, and an unusual use of the library.

| Measured | Fake world, 2 ms round trip | Real processes on one machine, membership only (one run) |
|---|---|---|
| Forming a cluster of 600 | 10.8 s and 30 epochs, started over 10 s | 2.4 s and 7 epochs |
| Forming a cluster of 1,000 | 10.9 s and 22 epochs, started over 10 s | not run |
| An epoch, from the first node to the last | 12 ms to 1,000 | 50 and 141 ms to about 600 |
| A power cut of 600 | 2.5 s and 2 epochs | not run |

Wishes go to one voter so that they share an epoch. After 600 real nodes had joined, that voter had 621 files open.

**What the random fault test found** (`tests/membership/chaos.rs`: kills, pauses, power cuts, wipes, rollbacks, one-way and bridged
partitions, drift, slow drives). Within the fault budget no seed ever gave two epochs one number. But of 2,000 seeds in each of
three kinds of weather, 12 halted agreement for good:

1. I had assumed that five nodes means five voters. With one node out there are four, and two wiped folders then left no majority.
   Now two of four go on if the rest answer too, since every majority included one of the two.
2. That left two seeds, which ended with three voters, two of them wiped. Going out shrinks the voters, so now a weak
   election marks nobody out.
3. A longer run found one more, with one of four wiped and one rolled back. The first rule had been too narrow.

After that, 5,000 seeds of each kind passed. One case was left open: a cluster that had shrunk to three voters and then lost two folders.

**Three voters, two wiped.** The random test met that case by chance later. Seeds 0 to 2,999 didn't, but 3 of the next 5,000 five-node
seeds did (12056, 12427, 13002). The guess was that seats were given back too slowly. The traces say otherwise: each time two nodes were
paused, off or cut off for the whole `--repair-after`, went out, and were still away when two of the other three were wiped, 3 to 12 s later.

- *Never shrinking* was only thought about. Five seats with two dead for good bear no further loss at all, not even one replaced
  drive, and health would be `ok` meanwhile. Four seats bear two wipes, which five with one dead don't.
- *Letting the third voter go on* was built and taken out again. It waited until every member had answered with no later epoch, and
  skipped 1,000 numbers. The wrong guess was that whatever the other two decided is then known to nobody. They may have admitted and
  seated nodes that the third has never heard of. With three such nodes and a partition, both sides made epochs
  (`nodes_that_joined_behind_a_voters_back_are_not_split_from_it`). The random test missed it, since it never adds a node.
- *Chosen: it halts, until `accept-loss`.* Logs with three keepers need that command after two losses anyway. The random test
  gives it in this one state, and in no other. At first it didn't ask how the cluster had come to three voters. Now a witness
  (`tests/membership/witness.rs`) notes who ran and which links were cut. Each host without a seat must have been in trouble when it was marked
  down, have gone out only after the whole wait, and never since have had 5 s with a majority of the voters (13 s if they had restarted).
- Two of four now also go on when one is wiped and one silent, after the usual 8 s. Every majority included one of the two.
- Seats were needlessly empty in two other ways. A flapping node's penalty kept it out if `--repair-after` was under 20 s. And a simulator
  trace had two nodes go out 1.5 s after they were back, since their wishes had gone to another voter than the one proposing. A returning
  node now greets every voter, and gets 5 s more from each. Sparing only nodes whose wish is on the agenda was tried first, and failed for that same reason.

The test was made harder, not easier: with three or four nodes it now wipes two, where it wiped one. While the third voter still went on, 1,500 seeds of each kind
passed, and 6,629 more of silence with three to five nodes.

**Rounds of a past epoch.** Seed 14660 took 3.9 s to mark a node up in a calm cluster. The first guess was the penalty for flapping. In fact the first three
voters were each waiting 4 s for calls that a partition had lost, in rounds for an epoch that the fourth had since decided. A round now ends with its epoch.
After that, seeds 10,000 to 23,999 of silence and 1,500 of each kind passed. Only one with more than three hosts (20574) needed `accept-loss`, and the witness excused it.

Seed 584 of two forgetful voters halted with three of five untrusted. Nobody had anything to complain of after one storm, though the
epoch that trusted its victims again was only in memory, and the next storm began with a power cut. A node now complains until it has stored the epoch that lists it.

**Do the tests notice?** Trusting restarted voters, or not waiting 8 s for silent ones, each makes the scripted test
`rolled_back_voters_wait_for_the_one_that_remembers` fail with two epochs numbered 6. The random test alone missed the second in
100 seeds, so it is weak evidence for safety in rare interleavings. There is no exhaustive model of this protocol.

The witness speaks only after a halt. So giving up the seats of voters that are merely down, or marking nodes out after a third of the wait, each failed
just one of the three random tests, the second not until seed 85. Every epoch is now held to the rules for seats, and both fail all three by seed 3.
Never filling a seat again failed all three already. Unbroken, 1,600 seeds of each kind passed.

**A trap in replay.** With tokio's `rt` feature on, as it is in any build of the whole workspace, `watch` wakes its receivers in
an order drawn from an unseeded generator. Two runs of one seed differed. The fake executor now sorts the tasks that one poll wakes.
