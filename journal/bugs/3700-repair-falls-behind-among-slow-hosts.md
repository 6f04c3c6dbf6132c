# Bug 3700: repair falls behind in a busy fleet that has slow hosts

Status: fixed.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md). Copies that "hold only recent writes" grew from 447 to 1.8 million in 90 s with no fault made, to 3 million by the first faults, and to 6 million after the power cut.
In five minutes the whole fleet fetched 1 GB, which is 6 KB a second for each node. A destroyed machine had about 3 GB, and 1 GB was fetched in the 80 s after it, for all causes.
With no epoch for 130 s the fleet still fetched only about 10 MB a second. Once the load had ended, half of the backlog went in 90 s, and the last of it in 258 s, on machines that were mostly idle.

Among 30 nodes on ten machines, each fetched about 1 MB a second under the load. A destroyed host wasn't repaired two minutes later, when two more stayed away after a power cut. Reads then failed, and `status` said that some data might have no copy.

The objects had two blocks each, so these figures say little of full ones. But any write that a stand-in takes makes such a small copy.

**It may also show on one machine.** At 9e22c155, eleven trials of the audit ran at once beside builds and seeds, at a load of up to 376 on 32 cores. Eight of the first ten to end failed, and those that we read had missed their 120 s for recovery. Repair never stood still, and the count of partitions to compare kept rising. Three of them then passed in 34 to 43 s, with the same binary and seed, once the seeds ran at idle priority. No earlier build was tried under that load, so a regression isn't ruled out.

## Cause

A pass waited for its slowest target, in its screening and in each batch, and every epoch began it again from the same place. So when one target took longer than an epoch lasted, nothing behind it was ever reached.
Screening is new since 0.3.0, and comes before all routine batches, so it made this worse.

## Fix

A target that is late gets a pass of its own. Screening is a pass of its own too, no epoch ends either, and each epoch's pass begins elsewhere. [The journal](../slow-hosts-in-repair.md) has what each gains, and what was left.
It was shown and fixed in the simulator, with 16 nodes. The run of 600 hasn't been repeated, and [one of 60 real nodes](../fleet-at-its-size.md#sixty-hosts-on-one-machine) showed neither the bug nor a gain. The starved audit still fails, and is now [bug 4180](4180-repair-crawls-when-every-host-is-starved.md).

## Tests

`slow_hosts::quick_hosts_are_repaired_*` in the simulator.
