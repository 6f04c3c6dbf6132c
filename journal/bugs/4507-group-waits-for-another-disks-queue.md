# Bug 4507: a group of snapshots holds one guest's writes until another disk's queue has drained

Status: open.

Harm: stop.

Known issue: **Guests' requests.** If one disk of a `snapshot create` is writing in order at offsets that aren't multiples of 4 KiB, on drives that take 10 to 20 ms for a sync, the group's other disks can be held for up to about 450 ms. Align the guest's partitions to 4 KiB. No test repeats it.

## How it showed

In an outside test of a disk's writer, by a model, in 3 runs of 3. Each group held writes for 110 to 454 ms, against at most 1 ms with the same load aligned (S14). Beside 20 busy disks one attempt used up the whole pause, and the command took 2 s.

## Cause

Only read. The pause step first waits up to 1 s for the barrier, which is for every queued write that has offered a sequel (`gateway/src/commands/group.rs`). The other disks have paused by then, and stay so until all have answered. That 1 s is also longer than the pause's 500 ms, so a slower queue fails the attempt.

## Fix to try

No fix has been tried. Raise the barrier and wait for it in the check step, and keep it until the take or a time limit.
