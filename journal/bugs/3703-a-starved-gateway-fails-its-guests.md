# Bug 3703: a gateway on a starved host fails some requests long before the rest

Status: partly fixed.

Harm: error.

Known issue: **Overload.** On a host so short of CPU that its round trips take about 2 s, its busiest disk's writes can fail after 25 s, while the typical write takes one round trip. `--outage wait` avoids the errors.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md), 12,800 requests failed, not counting those of the audit's nine gateways. Of the 77 errors that ended a load, 73 were on a machine with over 45% of its CPU withheld in the half minute before.
With `--outage wait`, one machine's writes had a median of 1 s and a longest wait of 153 s, while its pings had a median of 185 ms and a p99 of 1.2 s. Its gateways' memory for dirty data was full.
Of the logged requests that took over 20 s, 32% waited mostly for `overlap`, 27% for `dirty_memory`, 20% for a takeover and 17% for a commit.

One error was on a machine with only 20% withheld, 43 s after the power cut. Its commits had been taking 4 to 6 s. While the disks were being made, one starved machine's commands failed for 155 s with "too few nodes answer, or have room for this", which blames the others.

## Cause

[Traced in the simulator](../lagging-hosts.md#a-starved-gateway), with a gateway that is 1 s from every other host. Write-back kept only 1 MiB in flight, since [bug 2057](2057-gateways-crowd-each-other-out.md)'s fix took any transfer of over 250 ms for a queue. So memory filled.
Memory comes back only as a checkpoint ends. The disk with the longest tail therefore waited for all of that to be stored, while quieter ones went on.

## Fix

A transfer may take twice what pings to random members do, before it narrows the window.

## What is left

At 2 s some writes still fail, probably because the window takes too many round trips to learn the longer way. The waits stay uneven whenever write-back can't keep up. Letting a disk write in step with its checkpoint's progress was tried, and didn't help by itself.
The fleet's waits for takeovers, and the error that blames other nodes, weren't traced.

## Tests

`lagging_hosts::a_gateway_that_is_a_second_from_every_other_host_fails_no_write`, whose scene had 64 errors without the fix, and `window::tests::a_window_widens_on_a_way_that_pings_find_long_too`.
`lagging_hosts::a_starved_gateway_fails_no_write_while_the_typical_one_takes_seconds` is expected to fail.
