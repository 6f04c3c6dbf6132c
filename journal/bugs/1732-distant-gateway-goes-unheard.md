# Bug 1732: a second client of a distant gateway that is marked down isn't told of the first

Status: fixed.

## How it showed

An outside test of suspected bugs put a gateway behind 120 ms each way, with no UDP, so that it was marked down. A second client waited 25 s, and was told "too few nodes answer".

## Cause

A node that was marked down got 0.2 s to answer, so a distant one always went unheard. In the simulator the second client then took the disk over, and the first was fenced.

## Fix

Such a node must have left pings unanswered for 1.25 s. Only pings with a longer limit than that count, since a distant node fails the others too. The wait is shared by all of a node's disks, and a refused connection ends it at once.
It adds about a second to the first takeover from a host that is silent and already marked down.

## Tests

`incumbents::a_second_client_hears_of_the_first_although_its_distant_gateway_is_marked_down`, which failed before the fix. In a rerun of the outside test, the second client was told of the first within 1.6 s each time.
