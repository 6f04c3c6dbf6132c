# Bug 3804: a gateway-only node that receives no large packets is never marked sick

Status: fixed.

## How it showed

In [an outside test](../pairs-of-faults.md), a host dropped incoming packets of over 1,200 bytes. After 50 s its guest had had errors, and health was `ok` with no warning. A storage node was down by then, with the cause named. That breaks O7.

`attach --force` at another node mostly took 1 to 5 s. It took 6 to 9 s in three runs, and exited 3 in two, whose guests waited 42 and 53 s. In those the node had just been restarted, or had just been reached through a relay, and so had to take its log again. In a later run five attempts in a row exited 3, over 128 s, so it could last as long as the fault. That breaks S3.

## Cause

By reading: only neighbours on the ring exchange data, and a gateway-only node isn't on it. So the rules for `Sickness::Network` in `log/takeover.rs` and `log/incumbent.rs` never apply to one. That it then keeps the log from its rivals is a guess.

## Fix

The six storage nodes that watch a gateway-only node probe it too, and accuse it as they would a neighbour. Those links are kept apart from the ring's, or a few sick gateways would make a storage node think that the fault was its own. The gateway sends probes only while it is sick, to learn when to come up. `status` names the cause in a warning. In the first 15 s or so it is still up, as a storage node is.

With 1,000 idle gateways beside 100 storage nodes, the busiest voter's traffic rose from 0.7 to 2.8 MiB in 10 s.

## Tests

`gateway_only::gateways_that_lose_large_packets_are_down_until_their_links_are_mended`.
