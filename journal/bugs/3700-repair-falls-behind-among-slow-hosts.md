# Bug 3700: repair falls behind in a busy fleet that has slow hosts

Status: open.

Harm: stop.

Known issue: In a busy fleet with some hosts that are short of CPU, repair can fall behind for as long as the load lasts. Data then has two copies, and two more failures can stop disks or lose it. No test repeats it.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md). Copies that "hold only recent writes" grew from 447 to 1.8 million in 90 s with no fault made, to 3 million by the first faults, and to 6 million after the power cut.
In five minutes the whole fleet fetched 1 GB, which is 6 KB a second for each node. A destroyed machine had about 3 GB, and 1 GB was fetched in the 80 s after it, for all causes.
With no epoch for 130 s the fleet still fetched only about 10 MB a second. Once the load had ended, half of the backlog went in 90 s, and the last of it in 258 s, on machines that were mostly idle.

Among 30 nodes on ten machines, each fetched about 1 MB a second under the load. A destroyed host wasn't repaired two minutes later, when two more stayed away after a power cut. Reads then failed, and `status` said that some data might have no copy.

The objects had two blocks each, so these figures say little of full ones. But any write that a stand-in takes makes such a small copy.

**It may also show on one machine.** At 9e22c155, eleven trials of the audit ran at once beside builds and seeds, at a load of up to 376 on 32 cores. Eight of the first ten to end failed, and those that we read had missed their 120 s for recovery. Repair never stood still, and the count of partitions to compare kept rising. Three of them then passed in 34 to 43 s, with the same binary and seed, once the seeds ran at idle priority. No earlier build was tried under that load, so a regression isn't ruled out.

## Suspects

None has been tried. All are from reading `holder/recovery/`.

- **Every epoch ends the pass,** and `conclude` drops what its batch had settled. There were 154 epochs in 550 s ([bug 3701](3701-a-slow-host-goes-down-and-up.md)). Nodes made 50 to 110 comparisons a second, and at times under one fetch.
- **A batch ends with its slowest target.** It has up to 4,096 copies, which here are in a hundred partitions or more, so nearly every batch had a starved host among its targets. The next doesn't begin until then.
- **The pace is a third of the measured speed,** down to 64 KiB a second. A fetch of 8 KiB over a round trip of 30 ms measures the round trip, and not the link.
- **A copy takes a call of its own,** and a node fetches eight at a time.

A simulated fleet in which a tenth of the hosts have round trips of 200 ms to 5 s, changing every minute, should tell them apart.
