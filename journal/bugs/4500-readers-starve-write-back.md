# Bug 4500: guests that only read stop write-back and repair, and other guests' writes fail

Status: open.

Harm: stop.

Known issue: **Overload.** If small reads keep about half a second of work queued at a drive, write-back and repair all but stop, and other guests' writes can fail after 25 s. That was seen on drives of 500 to 3,000 I/Os a second. Cap the readers with `kelpie disk limit`, or use faster drives. No test repeats it.

## How it showed

In an outside test with capped drives, by a model, in 2 runs of 2. A drive that could do 1,000 writes a second did 35 to 95, where the writers needed 350. They got `EIO`, while the readers waited about 1 s and got no error. After a lost host, five hosts copied 15 MiB in 100 s (S12, S15).

## Cause

Only read, though the drives' counts fit it. Each file has one queue in order of arrival, with 64 operations in the kernel (`os/src/folder/ring.rs`). Short reads join it without limit, while the one batch that runs keeps at most 32 there (`store/src/precedence.rs`). So write-back gets 32 blocks for each pass through the readers' queue. Repair, the cleaner and staged writes use the same queue.

## Fix to try

No fix has been tried. Give short reads a limit, as long ones have, or keep a queue for each kind of waiter and serve those in turn.

The fixes of [bug 4205](4205-busy-hosts-are-marked-down.md) and [bug 4206](4206-busy-drives-are-called-stalled.md) ended the false stalls that this caused, and left the queue as it is. It hasn't been rerun since.
