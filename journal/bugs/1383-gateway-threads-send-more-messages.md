# Bug 1383: a gateway with several threads sends more messages than its limits allow

Status: fixed.

## How it showed

Four of the simulator's tests that count messages missed their limits when run with three [shards](../gateway-shards.md).

## Cause

Threads share no batches or pings, and disks were dealt out to all of them, however light the load.

## Fix

Guests' disks [gather on one thread until it is full](../one-thread.md). Threads still share nothing, so the counts are higher for the two seconds after disks are opened, and while the load needs several.

## Tests

`confirming::reads_on_several_gateway_threads_share_one_message_to_each_keeper`, which was expected to fail, passes as it was written.
