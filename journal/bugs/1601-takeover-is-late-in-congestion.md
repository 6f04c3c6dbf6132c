# Bug 1601: in congestion, a takeover can take more than 5 s

Status: open.

Harm: stop.

Known issue: While most calls between nodes take over 20 ms, taking a disk from a dead gateway can take 20 to 40 s, and not the promised 5.

## How it showed

By reading the rule. It breaks S3. In the simulator, with 100 ms of delay added to each of five hosts, a takeover took 22 s. With 200 ms on each of twelve it took 39 to 42 s (three seeds each). Those include the takeover's own slow round trips.

## Cause

It is the price of [keeping a starved cluster from collapsing](../short-of-cpu.md). A node adds slack to its timeouts as its peers' round trips grow (`env/congestion.rs`): up to 5 s, and four times that before a peer that is still marked up counts as silent.
A congested node also runs only four takeovers at once (`log/takeover_queue.rs`).

## Tests

`dead_writers::a_dead_gateways_disk_is_taken_over_in_time_on_a_congested_network` is expected to fail.
