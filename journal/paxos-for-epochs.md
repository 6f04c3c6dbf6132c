# Paxos for epochs, with no timer

**The problem.** After a restart of most voters, [the first design](epoch-agreement.md) waited 8 s for silent ones and then went on. Two rolled-back voters
and one slow one were enough for two epochs with one number. Its own test stayed just inside the limit: it healed the partition after 7 s. A voter was
trusted if its folder remembered the seated run among its last 32, so 33 failed starts made an intact node count as rolled back. And since the code filtered the votes
that raft-rs saw and overrode its commit rule, Raft's proof covered none of it.

**Chosen: single-decree Paxos, written to match a model.** Each epoch decides one value, so Raft's log, leader and commit index were only in the way. Keeping raft-rs
and modelling the filters was only thought about: the model would have had to guess at the library's insides. `acceptor.rs`, `quorum.rs` and `round.rs` replace
about as many lines, and raft-rs, protobuf and slog are gone. A round is still three round trips.

**Three voters** were the hard choice. Two emptied drives of three can be borne without an operator only if the third has stored every decision.

- *A majority of two*, as before, must halt after two are emptied. The model's `ThreeEvenOfThree` shows the fork if it doesn't.
- *Two may decide epochs that keep the voters, and the third leaps over them later* was only worked out on paper. It needs votes that outlive their epoch, proposals that
  carry the whole state, and a weaker promise, since what two decided can be undone. All that it buys is a `down` mark and a newcomer's admission while the disks wait anyway.
- *Chosen: always three, or everybody who is left.* It is the log's rule too. `status` shows the silent voter as `down` from the heartbeats instead.

**The model** (`crates/testing/model/src/epochs`) came first, and changed the design. I had thought that "everybody answered" was enough, if the same incarnations answered the prepare and the accept.
With four voters it found this: A is rolled back and promises, B is excused as emptied, A catches up elsewhere and stops being a loss, C is excused, and then the old folders
of B and C accept. Never more than two were lost at once, but one slow round had collected three. So the probe, which had only been there to avoid needless syncs, now names the
incarnations that may count (`OnlyProbedIncarnations`). One other counterexample was the model's own fault: it let an emptied node count as repaired in an epoch that didn't list it.

The first version let any fault strike at any time, and took 5.3 million states for three voters. Faults now strike only while some round has yet to probe, and a phase ends at its first quorum.

`cargo test -p kelpie-model epochs` finds every quick scenario safe, and two epochs with one number without each of the eight rules.
The `deep` example runs the others. All allow two losses at once, and any number in turn.

| Voters | Rounds | Faults | States | In the tests |
|---|---|---|--:|---|
| 3 | 2 | reboots, rollbacks, emptied or removed | 555,437 | yes |
| 4 | 2 | the same | 4,348,589 | only emptied or removed |
| 5 | 2 | the same | 25,582,373 | only reboots and rollbacks |
| 5 | 2 | three emptied or removed | 275,476 | yes |
| 3 | 3 | rollbacks | 1,478,882 | |
| 3, then one changed | 1, then 2 | rollbacks, emptied or removed | 8,089,432 | only rollbacks |
| 3, then one changed | 2, then 1 | the same | 26,570,524 | |
| 3, then 5 | 1, then 2 | rollbacks | 11,318,698 | |
| 5, then 3 | 2, then 1 | rollbacks | 17,798,378 | |

Three rounds in one epoch with emptied voters too didn't finish in 400 s on three cores.

**Not modelled:** the marker's two digests (`a_hundred_failed_starts_cost_a_voter_nothing` cuts starts short at every point instead), a founder's first days,
`accept-loss`, and progress. The random tests cover progress, and are harder than they were: two voters are wiped and rolled back even among three, anybody may be silent meanwhile and
for 30 s at a time, and no operator is ever called. So the witness that excused the operator is gone. 500 seeds of each kind passed.

**On real processes,** with the program as it was before: the rolled-back voters went on without the one that remembered, and two emptied voters of three were never admitted.

**A power cut of 600** (`crates/testing/sim/tests/sim/fleet.rs`), with a disk under writes on each host and six hosts that never return: 30 logs and agreement waited. After the one `member remove`, every disk had served its
last saved write within 0.9 s of simulated time, and health was `ok` in 2.9 s. The six are in two racks, so that no log loses three keepers. It costs 130 CPU-seconds and 2 GB, and is in the tests.
At first `status` gave two commands, one for the voters and one for the logs; they are now one.

## A sole voter

**The problem.** `member remove` can leave one or two nodes, and so one voter, which was "everybody" in any incarnation. I had written that off as bearing no loss. But the rollback can come long afterwards,
when the cluster is large and healthy again, and is then its only loss. The model finds two epochs with one number in seven steps (`SoleVoterMustBeSeated`), and `sole_voter.rs` showed it in the code.

**Chosen: a sole voter counts only in its seated incarnation,** and an operator can confirm a new one. Safe in 20,810 states for three voters that become one, and 18,243 for one that becomes three.
The price is one command after a reboot, in a cluster that can't save a write until an operator adds hosts anyway. The alternatives were only reasoned about:

- *Refuse to shrink below three.* Three voters wait for a dead one until it is removed, so the removal must work.
- *Let it go on once two newcomers store the decision too.* A rolled-back voter that is cut off with two new hosts sees the same as a rebooted one, and would serve its old logs.
  Whatever a drive holds that lets one node go on with strangers, a rollback can bring back.
- *Seat both of two nodes.* That bears one reboot, but then an emptied one can't be excused: its old folder, with a marker that still vouches for it, and a rollback of the other are only two losses.

**A founder** must not need that command, since hosts are rebooted while a cluster is being set up. Its own epochs were already outrun, but only until it found two new hosts: then it had a
second established cluster with the real one's id. Now the epoch that first has three hosts supplies the lower half of the id.
