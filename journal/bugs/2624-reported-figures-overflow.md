# Bug 2624: a huge figure in a peer's report, or in its answer to a check, aborted the node that summed it

Status: fixed.

## How it showed

The `peer_replies` fuzzer found one in `status`, in its first run after [bug 2024](2024-reported-traffic-overflows.md). A sweep in the simulator found the other.

## Cause

Nodes' used bytes, and the bytes that a check had read, were added with checked arithmetic.

## Fix

A report is taken for no answer if a figure that is summed or multiplied is above 2^53. That is tested once, where reports come in. Free space is left alone, since a file system may honestly claim any amount, and its sums saturate. So do a check's.

## Cost

A node that stored over 8 PiB would seem not to report.

## Tests

In `lies`, each test puts the largest number at every place of a reply in turn. `no_figure_in_a_report_crashes_the_node_that_sums_it_up` failed without the fix. `nor_does_any_in_an_answer_to_a_check` wasn't run without it, but the sweep that it comes from was.
