# Bug 1873: deep queues on many disks cut a gateway's rate, and writes fail

Status: fixed.

## How it showed

An outside test of the data path kept 256 small writes outstanding on each of 256 disks of one node. The rate fell from about 16,000 a second to 3,600, and some 10,000 writes failed. No fault was made.

## Cause

A write that waited for dirty memory was woken whenever any disk of the node freed some. It also watched for its writer's end, on a signal that is raised for other reasons too. So each step cost as much as all the queues were long.

## Fix

A disk's waiting writes stand in a line, and only the oldest watches for either (`gateway/disk/line.rs`). Trims have their own, since on full drives they may pass.

These are from the simulator, with 32 disks on a gateway that pays 20 µs for each poll. Queues of 4 get 35 to 38 MB/s.

| With queues of 128 | MB/s | Longest wait | Failed |
|---|--:|--:|--:|
| before | 4.0 | 25 s | 731 |
| a fair mutex round the wait for memory | 9.5 | 25 s | 8 |
| a line by order of arrival, round both waits | 34.5 | 3.9 s | 0 |

The case that first showed it was run three times each at bc661c56 and e4cbe3ba, in turn, with five nodes on four cores of an otherwise quiet machine. That includes [bug 1874](1874-misaligned-requests-outgrow-memory.md)'s fix.

| | Writes a second | Failed | Longest wait, s | With queues of 8, before and after |
|---|--:|--:|--:|--:|
| bc661c56 | 4,491; 3,995; 4,867 | 1,704; 7,118; 1,248 | 29; 29; 29 | 12,049 to 18,802 |
| e4cbe3ba | 14,276; 15,655; 16,316 | 0 | 14; 10; 9 | 8,045 to 20,986 |

The mutex was the first guess, and missed the second signal. It also made both older tests of overload fail, which I put down to overlapping writes that each joined the back of the line in turn. The last row changed both things at once.

Those two tests were close to their limit with or without the line. Over six seeds of each, the longest wait was 15.8 to 25 s before, with failures in one run, and 15.3 to 25 s after, with failures in two. Rates were the same. That was [bug 2057](2057-gateways-crowd-each-other-out.md).

## Tests

`overload::writes_that_wait_for_a_gateways_memory_cost_it_no_cpu`. It failed before the fix.
