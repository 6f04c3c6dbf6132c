# Bug 3680: a database's log off the 4 KiB grid goes one commit at a time, once its queue is deep

Status: fixed.

It cost time, and never a right answer. 0.2.0 and 0.3.0 have it.

## How it showed

In `six-hosts-storms` the busiest database fell seconds behind. With one host's guests, 99% of the slowest durable writes were its own, and each waited 162 ms for its edges.

## Cause

A write in order with 8 others under way [waited for all earlier writes to commit](../misaligned-writes.md) before it filled out its last block, in case the next write would bring the rest of that.
PostgreSQL writes its log's last page again with each commit. Such a write begins before the end of the last, so it brings no sequel, and it waits for that write's position. So each write took a commit and often a read, one after another.
That is slower than 744 commits a second, so a queue that had once reached 8 stayed deep.

We had suspected that the deep queue had its writes staged. Almost none of the slow ones were.

## What was tried

| One host's guests with storms, for 22 s, on a busy machine; one run each | Durable p99, ms | The database's share of the slowest 2% |
|---|--:|--:|
| As it was | 574 | 99% |
| The wait ends when a later write comes for that block | 145 | under 1% |

The wait had never been shown to gain anything, so it was removed instead.

**That may have been wrong.** Misaligned 4 KiB writes at depth 32 then made 0.82, 0.86 and 0.88 of aligned ones' rate, against 0.88, 0.90 and 0.93, among other changes. The table's second row would probably keep both gains. It is `chain=1` in [the scratch build](../slow-writes.md#method).
With six hosts' guests [the row's p99 is still over a second](../slow-writes.md#storms).

## Tests

`misaligned::a_log_that_rewrites_its_last_page_keeps_up_with_a_deep_queue`. Without the fix its last write takes 104 ms, against a limit of 10.
