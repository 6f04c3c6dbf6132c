# Repair doesn't wait for slow hosts

**Problem.** Among 600 nodes, of which a changing tenth were very slow, repair never caught up ([bug 3700](bugs/3700-repair-falls-behind-among-slow-hosts.md)). Nodes made many comparisons, and hardly a fetch.

**The model.** `sim/tests/sim/slow_hosts.rs` has 16 nodes, 7,680 objects of two blocks, batches of 128 copies, round trips of 4 to 24 ms, and seven guests. Two hosts have round trips of 0.4 and 2 s, and there is an epoch every 1.5 s.
That is the fleet's 5 s and 3.6 s, scaled so that the slow hosts stay up. One host is destroyed. The times run from its going out until the 13 quick hosts have half, and 95%, of what they are to get. "Never" is not within 40 s.

## Each suspect's share

One run each, of one seed, with temporary switches in one build, from before the corrections under [What failed](#what-failed). The final code took 0.8 and 1.5 s. If every node has just restarted, it takes 0.8 and 3.3 s, where it took 0.8 s and for ever. The counts are of copies, and include a few stand-ins' patches.

| | Half, s | 95%, s | Guests' write p99, ms |
|---|--:|--:|--:|
| **Before** | never | never | 49 |
| … with an epoch every 3.6 s, which outlasts the slowest round trip | 2.8 | 7.8 | 50 |
| … with no extra epochs | 2.3 | never | 51 |
| … with no screening, as in 0.3.0 | 0.8 | never | 50 |
| … that, with no pacing and four times the fetches at once | 0.5 | never | 53 |
| Only beginning elsewhere in each epoch | never | never | 49 |
| Only screening that outlasts epochs | 2.5 | never | 50 |
| Those two | 2.5 | 4.5 | 54 |
| Only passes for late targets, and beginning elsewhere | 0.8 | 1.5 | 64 |
| Only passes for late targets, and screening that outlasts epochs | 1.0 | 1.5 | 58 |
| **All three** | 1.0 | 1.8 | 58 |
| … with no extra epochs | 0.8 | 1.0 | 58 |
| … with no pacing and four times the fetches at once | 0.5 | 1.0 | 58 |
| … with no slow hosts, which is the limit | 0.8 | 1.0 | 23 |

A p99 is of the time until 95%, so in the quick runs it is about the slowest of 50 writes. It shows no large cost, and couldn't show a small one. The pace didn't change.

So it was the waiting for the slowest, and neither the pace nor a call for each copy. Screening made it worse than in 0.3.0, where the quick targets of the first batches at least got their copies.
Since 0.3.0 the holder has nothing else that would slow a starved node's repair much: a chunk's wait for guests is 36 ms at most, and the limit on storing time is more lenient. That is from reading the difference.

## Choice

- **A late target gets a pass of its own** (`late.rs`). It is late if a comparison takes 150 ms beyond the cluster's slack. During long work, an empty comparison each second finds that out. No epoch ends such a pass's batch, but a routine one ends when a last copy is handed over. That rule came from a reading, and has no test of its own.
- **Screening is a pass of its own,** which no epoch ends. With late targets set aside that gains nothing here. But comparing with 600 peers, eight at a time at 30 ms, takes over 2 s even if none is slow.
- **Each epoch's pass begins elsewhere,** so that whatever else holds up one batch, such as an audit, can't starve the rest.
- **A partition is settled by a batch of an earlier epoch** if nothing about its nodes has changed, and no loss has ever been accepted. Dropping a copy still takes all three homes' proof in one epoch.

## What failed

- **The first version swamped slow drives.** `returning::no_copy_is_dropped_on_the_word_of_a_store_that_is_still_being_read` has three homes with drives of 2 MiB/s, which were marked down for stalling. Their comparisons were late, probably behind a lane full of proofs. So each surplus partition went to three passes, and proofs were given up and begun again while the homes went on reading.
  Now one pass has such a partition, a proof that has begun is waited for, and a node asks any one home for eight at a time, whatever the number of passes. Of three schedules of that script, one still had a drive stall once and recover. None of four did before these changes.
- **Wrong guess: that slow sources take up a target's turns.** Separate turns for them changed nothing, to the nanosecond, in two set-ups, and were removed. Quick sources may simply get there first.
- **Wrong guess: that audits hold up fetches.** Auditing eight disks at once changed nothing either, and was removed. But the model has 15 disks. After a restart, a node with copies of thousands still audits them one disk at a time before it hands them on.

## What is left

- A slow host's own share comes slowly: it had about half after 40 s. Until then that data has two copies.
- A surplus copy isn't dropped while epochs come more often than its slowest home can answer three calls. That costs space, and `status` goes on counting it.
- A host that is only a little slow, under the 150 ms, still sets its batch's time.
- None of this has been run on real machines.
