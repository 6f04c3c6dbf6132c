# Failure detection

**The problem.** A dead or frozen node should be down in a few seconds, a healthy one never, and a node's cost must
not grow with the cluster. Guests don't wait for the verdict, so being sure matters more than being quick.

**Chosen.** Six fixed watchers on a ring, ping and answer every 500 ms, five misses, a majority of watchers, and 0.6 s
to gather those that failed together. `docs/epochs.md` has the rules. This is the only detector that was built.

Measured in the fake world (`tests/membership/scale.rs` and `detection.rs`), so these are protocol times:

| Case | Result |
|---|---|
| One node killed and one frozen, of 5 to 7 (45 seeds) | both down in one epoch, always between 2 and 4 s |
| A rack of 20 with the first voter in it, of 600 | down in 3.3 s and one epoch |
| 14 of 20 killed (10 seeds) | all down within 25 s, and nobody goes out |
| Messages that a node sends when idle | 24 a second, with 10 nodes and with 1,000; no calls, until [probes](sick-nodes.md) were added |
| 5% loss, duplication and delay for two minutes; or one link cut | no epoch |

One run of 600 real processes with nothing but membership in them, on a busy 32-core machine: an idle node took 0.17% of a
core (median; the most was 0.31%), and the one looked at had 8 MB resident. A rack of 20 that was frozen with SIGSTOP was down
everywhere after 3.3 s, in one epoch. No other node was ever marked down.

**Thought about, not tried.**

- *SWIM, through foca.* Its suspicion grows with the cluster, it makes no allowance for a slow accuser, and it keeps
  a membership list of its own beside the epoch.
- *One-way heartbeats* would halve the packets. But a replayed one would keep a dead node alive, and a node that can
  send but not hear would look well.
- *Silence measured in seconds.* A watcher that wakes from a pause would find everybody overdue. Counting its own
  unanswered pings leaves it nothing to misread.
- *Ignoring any watcher that is itself accused,* so that the dead can't shield each other. On paper, two deaf nodes
  that accuse everybody then bring down the whole cluster. Instead a voter calls the watchers that say nothing, and
  believes their silence only if a majority of voters answered the same roll call.

**Left as it is.** Flap counts and the wait for going out run on each node's own clock, from the epochs that it has
seen. A restart of the voters makes a node go out later, never sooner.
