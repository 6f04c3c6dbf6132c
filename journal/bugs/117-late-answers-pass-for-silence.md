# Bug 117: a gateway whose round trips take 0.3 s loses its bare-name disk

Status: fixed.

## How it showed

In a review, in the simulator. An idle gateway's packets took 160 ms each way. It was up, answered every call, and had a client. The first connection through another node took the disk, on every seed. With 120 ms that connection was never told why it failed.

## Cause

A node counts as dead after 2 s of silence. But `call_unless_dead` measured that with calls and pings that were each given up after 0.2 s, so no later answer was ever heard. The request to give way had the same limit.

## Fix

Beside its quick tries, `call_unless_dead` keeps one call open for its whole time, and sends pings that wait the full 2 s. The request to give way uses it too.
Limits remain, since a disk must move within 5 s: a gateway is cut off if its keepers take over a second to answer it, and one that is marked down gets 0.2 s.

## Cost

A question that isn't answered in 0.2 s is sent once more, with a ping every 0.2 s.

## Tests

`a_gateway_whose_answers_are_late_keeps_its_disk`, which fails without the fix.

## Attack

A tester's proxy delayed the connections to a real gateway, but not those from it, by 50 to 300 ms each way. It kept its disk and its client every time. Up to 80 ms, a connection through another node was told of the client within a second.
From 120 ms, with the gateway marked down, it wasn't: the two nodes took the log from each other again and again, and the one try that was waited out failed after 25 s with "too few nodes answer". So the wrong reason remains for a gateway that is marked down.
