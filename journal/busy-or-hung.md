# Telling a busy drive from one that hangs

Both keep a batch waiting. A drive that hangs must be left within 300 ms, or its node marked down, while a busy one must be left alone.
Two watches each had a rule of their own, and both took queues for hangs: bugs [4205](bugs/4205-busy-hosts-are-marked-down.md) and [4206](bugs/4206-busy-drives-are-called-stalled.md). The fix of [4204](bugs/4204-last-drive-fails-under-health-ok.md) would have made that worse.

## What was chosen

**An operation that waits in a queue is about as old as those that end before it.** Both watches now ask `Progress::is_moving`, which says yes if, since the last look:

- something has ended, and the oldest operation in the kernel is at most four times as old as the slowest that has lately ended; or
- a write or sync has ended, and the oldest is under 3 s old.

| The drive | Ends | So |
|---|---|---|
| is hung | nothing | stalled |
| has a frozen file system | reads, in microseconds | stalled as soon as a hung one |
| has lost one command | everything else, promptly | stalled after 3 s |
| has a queue of any length | operations as old as the queue is long | busy |

Four is a guess at how often one sync goes through the queue, with a file system's journal.

At first the rule had no speed in it, and that was wrong: a drive that ended five writes a second passed for busy, stayed a holder, and held up repair for hours. So after seconds of waiting, a queue is an excuse only above 20 operations a second, with each 64 KiB as one more. That lies between the drives of 10 and of 50 that were tried, and is otherwise a guess.

The first form of this rule let a batch that kept reading a bad sector pass for busy, for up to 3 s. `a_map_on_bad_sectors_costs_its_copy_and_not_its_drive` noticed that its drive was never left aside. So once an operation has failed during a batch, its reads count for nothing.

| Only thought through | Why not |
|---|---|
| Any end is progress | A frozen file system still reads, and one lost sync would hold a batch for ever. |
| Renew the old mark whenever the batch's own read ends | The folder doesn't know whose read it is. And a synced write's second step queues behind reads that began after the mark. |
| A table of the open operations, by their order | A future that is held and not polled would look like a hang. The kernel's oldest operation is known already, and can't. |
| A longer time limit | Some drive is always slower, and a hang would be felt for that long. |
