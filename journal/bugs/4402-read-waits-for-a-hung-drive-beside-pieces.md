# Bug 4402: a read waits 6 s for one hung drive, though well hosts have every block

Status: fixed.

## How it showed

An outside test of the core, by a model, restarted two of an object's homes in turn, so that each missed a write-back, and then hung the third home's drive. A read waited 6.0 s, and 3.5 s if that host was paused instead. An earlier test had seen such a wait once.

## Cause

The search began only when the hung holder had used up its 3 s, though the other two had refused at once. That holder then listed its copy from memory, so it was given another 3 s before the others' pieces were joined.

## Fix

That of [bug 4400](4400-reads-fail-while-data-moves.md). The search goes on beside the late call, and joins pieces as soon as the whole copies are late.

## Tests

`a_read_is_pieced_together_without_waiting_for_the_only_whole_copy`, in the simulator's `searches.rs`.
Without the fix, that read took 6.0 s.

In the outside test's script, the slowest read now takes 0.01 s.
