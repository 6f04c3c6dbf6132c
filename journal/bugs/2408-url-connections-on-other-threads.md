# Bug 2408: with several gateway threads, connections by URLs escape their limit

Status: open.

Harm: stop.

Known issue: With several gateway threads, one URL or tenant may take more than its share of a node's connections, and so keep others out. `--gateway-threads 1` avoids it.

## How it showed

When the simulator's scripts were run with eight gateway threads, the test of bug 2489 opened connections without end. It wasn't tried on real processes.

## Cause

Not traced. A handle holds its connection's share, which may be given back when the handle moves to its disk's thread.

## What was tried

Nothing.

## Tests

`tokens::nor_can_it_with_several_gateway_threads` is expected to fail.
