# Bug 2873: a gateway doesn't hear that its only relay is back

Status: fixed.

## How it showed

In an outside test of partial cuts, with 12 and 20 nodes. A gateway was marked down, and served its guest by way of one host. That host was killed for 6 s. The guest got errors in 5 runs of 5, and in three was still unserved 45 to 60 s later.

About 80 runs in the simulator had shown nothing. It shows there with 20 nodes, if the relay is no keeper of the disk's log. Of five such worlds, one had waits of 23 and 35 s, and in another the guest was still unserved after 120 s.

## Cause

A relay that failed was forgotten, and each search drew three nodes at random from those that the epoch had as up. In one outside run the gateway stayed at epoch 11, in which its relay was down, while that had 13. It can hear of a newer epoch only from that relay.
The simulator's worlds weren't traced, so how much was the stale epoch and how much the luck of the draw isn't known.

## Fix

A node remembers the last two relays that worked, and each search tries them too, whatever the epoch says of them (`peers/src/detours.rs`). They go 250 ms after those that are drawn, so that one relay doesn't gather every detour.
After the restart of 6 s, the longest wait is now 7.1 to 8.9 s, in 18 restarts. It had been 7.6 to 11.7 s in the three worlds that were lucky.

**Left:** the first relay is still found by lot. A search draws 3, then 6, then 12 nodes, so one host among hundreds can take minutes to find. Asking every member was only thought about: after a switch's outage all nodes would do so at once.

## Tests

`partial_cuts::a_gateway_goes_on_soon_after_its_only_relay_is_back`.
