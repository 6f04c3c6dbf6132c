# Bug 533: reconnecting refills a disk's burst, so its caps don't hold

Status: partly fixed.

Harm: error.

Known issue: A disk's burst is full again whenever it comes to another gateway, or its gateway restarts. So a tool that moves from node to node can exceed the caps of `disk limit`, by one burst for each node. Reserve the disk, or keep `--burst` short.

## How it showed

A tester of the clients limited a disk with `--iops 20 --burst 30s`. A client that left for 3.5 s between batches made 3,500 requests in 25 s, where the cap allows 1,112.

## Cause

What had been charged to the limits was kept in the attachment, which ends 2 s after its last client. The next began with a whole burst.

## Fix

The gateway keeps each disk's ledger until its burst would have been saved up again (`Ledgers` in `gateway/src/meter.rs`).

## What is left, and why

A ledger is in one node's memory. To follow the disk it would have to be in the log, with a time that other nodes' clocks can read. Starting each attachment with no burst would hold the caps, but would deny a VM its burst when it boots. Neither was tried.

## Cost

A client that comes back also inherits the wait for requests that it had queued and abandoned. A node keeps a small ledger for each disk that it has lately served under limits.

## Tests

`limits::reconnecting_does_not_refill_the_burst` fails without the fix. `moving_to_another_gateway_does_not_refill_the_burst` is expected to fail.

## Attack

A tester reran the case on real processes, with a snapshot, a repeat of the same `disk limit` and another capped disk's client between the batches. The client made 1,037 requests, where the cap allowed 1,108.
After a client had abandoned 512 MiB of reads at 1 MiB/s, the next reservation's first read waited 3 s. Nothing new was found. Moving between nodes wasn't tried.
