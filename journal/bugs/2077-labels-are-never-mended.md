# Bug 2077: a drive's damaged label is never mended

Status: fixed.

## How it showed

In an outside test of the operator's tools. One file of a label rotted, and much later the other. At the next start the drive was `missing`.

## Cause

A start took the first good file, and nothing read them again.

## Fix

A label is compared with memory when its drive begins to serve and then every minute, and is saved again if either file differs. The list of drives is mended from its twin likewise. The data directory's own label and the list of failed drives aren't read again.

## Tests

`a_label_and_the_list_of_drives_outlast_rot_in_one_file_after_the_other`, in the drives' crate.
