# Bug 1180: `cluster resume` covers a keeper whose last frame has rotted

Status: fixed.

## How it showed

The rule's author [listed it](../resuming.md), and [an attack](../attack-on-resuming.md) counted it as a bug, since the operator's word is true and only one folder is damaged.
In the simulator, a write was saved on three keepers just before a power cut. One had a bit of it flipped, the other two stayed away, and the disk was served without it.

## Cause

A last frame that fails its checksum looks like a write that the power cut tore, which was never acknowledged. So the keeper wasn't counted as damaged, and the word covered it.

## Fix

The word leaves out this keeper's seat in each log that the frame's table names, until a writer has seated it again. The manifest lists those logs before the frame is wiped, and the keeper then notes it with each log.

These were only thought through:

| Option | Why not |
|---|---|
| Count such a keeper as damaged | One append can be torn on three keepers at once, which would be three losses after a plain power cut. |
| Leave out all of its logs | Busy keepers' files often end in a torn frame, so most disks would wait again. |
| Stamp each sector, to tell torn from rotted | It costs a copy of every byte, and a sector of zeros or rubbish still looks unwritten. |

A frame of which both ends are destroyed leaves no sign: [the fault model](../../docs/internals/rollbacks.md#waiting-after-a-power-cut) has that limit.

## Tests

`resuming::the_word_does_not_cover_a_log_whose_last_frame_was_dropped`.
