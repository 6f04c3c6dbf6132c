# Bug 1383: a gateway with several threads sends more messages than its limits allow

Status: open.

Harm: error.

Known issue: A node's gateway threads don't share batches or pings, so with several it sends more messages than the limits that its tests check with one. The cost at 600 hosts is unmeasured. `--gateway-threads 1` avoids it.

## How it showed

Four of the simulator's tests that count messages missed their limits when run with three [shards](../gateway-shards.md).

## Tests

`confirming::reads_on_several_gateway_threads_share_one_message_to_each_keeper` is expected to fail.
