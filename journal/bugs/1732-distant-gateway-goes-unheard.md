# Bug 1732: a second client of a distant gateway that is marked down isn't told of the first

Status: open.

Harm: error.

Known issue: If a gateway is marked down and over 100 ms away, a second URL of its disk isn't refused as in use: it fails after 25 s for another reason, or takes the disk over. Let UDP through between all nodes.

## How it showed

An outside test of suspected bugs put a gateway behind 120 ms each way, with no UDP, so that it was marked down. A second client waited 25 s, and was told "too few nodes answer".

## Cause

Probably that a node which is down gets 0.2 s to answer (`LAST_WORD` in `peers/calls.rs`). In the simulator it goes unheard too, but there the second client takes the disk over, and the first is fenced.

## Fix

None yet. A longer wait would be added to every takeover from a host that is really dead.

## Tests

`a_second_client_hears_of_the_first_although_its_distant_gateway_is_marked_down` is expected to fail.
