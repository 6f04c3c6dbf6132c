# Bug 4361: a CSI volume whose formatting was cut short never mounts once it has grown

Status: fixed.

## How it showed

An outside test of a hosting company's month, by a model, read it in the code. It wasn't shown on 0.4.0.

## Cause

The mark of an unfinished formatting was in the last block, and growth makes another block the last.

## Fix

[Bug 4360's note](4360-csi-formats-for-a-files-contents.md) doesn't depend on the size.

## Tests

`a_pod_keeps_its_files_and_only_a_disk_with_no_data_is_formatted` grows the volume between the kill and the repeat.
It wasn't run without the fix.
