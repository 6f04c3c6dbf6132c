# Bug 533: reconnecting refills a disk's burst, so its caps don't hold

Status: fixed.

## How it showed

A tester of the clients limited a disk with `--iops 20 --burst 30s`. A client that left for 3.5 s between batches made 3,500 requests in 25 s, where the cap allows 1,112.

## Cause

What had been charged to the limits was kept in the attachment, which ends 2 s after its last client. The next began with a whole burst.

## Fix

The gateway keeps each disk's ledger until its burst would have been saved up again (`Ledgers` in `gateway/src/meter.rs`).

## Other gateways

A ledger is in one node's memory, so a disk got a whole burst at each node that it came to. Now a gateway credits only time that it can vouch for. A disk brings no burst if its log shows that it comes from another gateway, by a takeover, a migration or another node's URL. Nothing is saved up before the node's own start.
A new reservation still boots with its burst, since the disk wasn't running.

Keeping the ledger in the log would have needed a new format, and a time that other nodes' clocks can read.

## Cost

A tool gets no burst at first if the disk's last tool used another node, however long ago. A node keeps a small ledger for each disk that it has lately served under limits, and the last URL of up to 4,096 disks for each thread.

## Tests

`limits::reconnecting_does_not_refill_the_burst` fails without the fix. So did `moving_to_another_gateway_…`, `a_migration_…` and `a_restart_of_the_gateway_does_not_refill_the_burst`.

## Attack

A tester reran the case on real processes, with a snapshot, a repeat of the same `disk limit` and another capped disk's client between the batches. The client made 1,037 requests, where the cap allowed 1,108.
After a client had abandoned 512 MiB of reads at 1 MiB/s, the next reservation's first read waited 3 s. Nothing new was found. Moving between nodes wasn't tried.
