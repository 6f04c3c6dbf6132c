# Bug 1884: a node with thousands of guests outgrows its bound on memory

Status: open.

Harm: stop.

Known issue: With 2,000 or more busy guests, a node can take up to about 500 MiB more than its bound. Allow for that in any limit on its memory.

## How it showed

An outside test of stress: 4,000 guests took a node to 993 MiB, against 768.

## Cause

By reading: each connection may hold 64 KiB whatever the budget says, as much again for reading ahead, and has a buffer of that size. The bound allows for none of these.

## Fix

None yet. The floor is what keeps one guest from waiting for another, so connections would have to queue fairly for memory, and give their buffers up while idle.

## Tests

`the_most_connections_that_a_node_takes_stay_near_its_budget` is expected to fail. It shows the floors alone.
