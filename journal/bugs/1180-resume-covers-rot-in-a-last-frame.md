# Bug 1180: `cluster resume` covers a keeper whose last frame has rotted

Status: open.

Known issue: by reading, `cluster resume` and `--trust-drives` can undo a disk's last saved writes, if two of the three keepers that had them stay away and the third's copy was damaged in the very last frame of its log. Where you can, bring missing hosts back instead.

## How it showed

The rule's author [listed it](../resuming.md), and [an attack](../attack-on-resuming.md) counted it as a bug, since the operator's word is true and only one folder is damaged. It hasn't been run.

## Cause

A last frame that fails its checksum looks like a write that the power cut tore, which was never acknowledged. So the keeper isn't counted as damaged, and the word covers it.

## What was tried

Nothing was built. The word could leave out a keeper whose file ends in a bad frame, but busy keepers' files often do after a power cut, so their disks would wait again. It could leave out only the logs that such a frame names, when its header is whole.

## Tests

None.
