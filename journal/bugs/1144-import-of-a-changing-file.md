# Bug 1144: import took a file that was still being written

Status: fixed.

## How it showed

A raw image grew from 50 to 91 MiB, as in a download. An import that began meanwhile made a disk of 50 MiB, and exited 0.

## Cause

The length was read once, and nothing looked at the file again.

## Fix

After each batch, a regular file's length and time of modification must be as they were when it was opened. A download that is stalled throughout can't be noticed, and nor can writes to a block device.

## Tests

`a_file_that_changes_while_it_is_imported_is_refused`.
