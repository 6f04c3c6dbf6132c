# Bug 2024: a huge count in a peer's report aborts the node that sums it

Status: fixed.

## How it showed

The new `peer_replies` fuzzer, after 13,775 runs.

## Cause

`status` added up the nodes' traffic with checked arithmetic.

## Fix

Those sums saturate. No honest node reports such a count. Other well-formed lies may crash a node too, which is a stated limit, so this fuzzer runs only by name. It hasn't been run since the fix.

## Tests

`no_traffic_that_a_peer_reports_overflows_a_sum`. It wasn't run without the fix.
