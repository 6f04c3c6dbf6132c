# Bug 4501: on slow drives a disk stops for 25 s, though the mean wait is a fraction of a second

Status: open.

Harm: stop.

Known issue: **Overload.** If guests write at random for some 20 s faster than the drives can write back, a disk can stop for 25 s and its writes fail, even if it now writes little. On drives of 200 I/Os a second, two guests with one write open each are enough. Cap busy disks with `kelpie disk limit`, or use `--outage wait`. No test repeats it.

## How it showed

In an outside test with capped drives, by a model, in 2 runs of 2. 18 guests with two 4 KiB writes open each got `EIO`, while the cluster answered 1,700 writes a second at a mean wait of 21 ms. At 3,000 I/Os a second the longest waits were 22 and 24.7 s (S15). That is worse than [bug 1582](1582-a-fleet-falls-behind.md) says.

## Cause

The log shows a wait of 25 s for `dirty_memory`, and the rest was only read. The budget is in bytes, whatever they take to store: 128 MiB of scattered writes take 87 s at 1,000 a second. Memory comes back only when a whole checkpoint ends (`gateway/src/state/memory.rs`), and a disk's allowance is twice what is still free (`budget.rs`). So a disk that took its memory first is far over it, and gets nothing until then.

## Fix to try

No fix has been tried. Bound a disk's tail by a few seconds of write-back's recent rate, and let in a fixed share of the bytes that a checkpoint has stored, however full the disk's allowance is.
