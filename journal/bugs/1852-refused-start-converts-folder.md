# Bug 1852: a start that was refused, with "nothing was changed", had converted the folder

Status: fixed.

## How it showed

An outside test of operations restarted one host of a running fa0616ac cluster with the next release. After the refusal, neither release could run there.

## Cause

The folder's record was saved, which converts it, before any other node had been asked.

## Fix

Before it writes to a folder of format 9, a node calls the voters that the folder names. It is refused if one speaks the old protocol and none the new. That can add 3 s to the one start that converts.

If no voter can be reached, the folder is converted, since the first host of a real upgrade sees just the same.

## Tests

`a_folder_of_format_9_is_left_alone_until_the_old_release_has_stopped`, which failed before. The script that first showed it no longer does.
