# Bug 916: `status` advises an `accept-loss` that takes up a drill's log

Status: open.

Known issue: if a drill ran with a voter off, and one of its folders turns up after a power cut, the disks that it opened stop. `status` advises `accept-loss`, which replaces their saved writes with the drill's. Empty that host instead, and wipe a drill's folders when it ends.

## How it showed

The rule's author listed the stop. [An attack on eras](../attack-on-eras.md) followed the advice in the simulator, with twelve hosts and one stray. The disk then read as the drill had written it, and not as it had been saved since the backup.

## Cause

Without all five voters the drill began no era, so its folders aren't refused. Its logs did branch, and that branch descends from the real one. So the four real keepers look rolled back to before a power cut, and a salvage goes on from the newest branch.

## What was tried

Nothing was built. The bits are those of four rollbacks, so the stop is right. The advice should name the keepers on each branch, and a salvage should be told which to follow.

## Tests

`the_folder_of_a_drill_that_made_no_epoch_costs_no_saved_write` is expected to fail.
