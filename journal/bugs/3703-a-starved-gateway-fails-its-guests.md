# Bug 3703: a gateway on a starved host fails some requests long before the rest

Status: open.

Harm: error.

Known issue: On a host that gets under half of its CPU, some writes wait for minutes, or fail after 25 s, while the typical one takes a second. No test repeats it.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md), 12,800 requests failed, not counting those of the audit's nine gateways. Of the 77 errors that ended a load, 73 were on a machine with over 45% of its CPU withheld in the half minute before.
With `--outage wait`, one machine's writes had a median of 1 s and a longest wait of 153 s, while its pings had a median of 185 ms and a p99 of 1.2 s. Its gateways' memory for dirty data was full.
Of the logged requests that took over 20 s, 32% waited mostly for `overlap`, 27% for `dirty_memory`, 20% for a takeover and 17% for a commit.

One error was on a machine with only 20% withheld, 43 s after the power cut. Its commits had been taking 4 to 6 s. While the disks were being made, one starved machine's commands failed for 155 s with "too few nodes answer, or have room for this", which blames the others.

## Cause

Not traced. [Taking turns](../taking-turns.md) bounds the waits on a gateway whose own thread is the bottleneck. Here `status` had the worst threads late by only 10 to 16 ms, so the bottleneck was probably the host's way to the network, which write-back and appends share.
It may be what is left of [bug 1582](1582-a-fleet-falls-behind.md).
