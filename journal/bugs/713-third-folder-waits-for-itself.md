# Bug 713: a third empty folder that has gone out is never admitted while it runs

Status: fixed.

## How it showed

An attack on [bug 710](710-three-unmounted-hosts.md#attack)'s fix found it, on real processes. All had been repaired without the third host, but it went on waiting, and `status` said that some data might have no copy left.

## Cause

The losses are cleared only when nothing else is wrong, and that host's wait for their clearing counted as something wrong.

## Fix

When it decides on the losses, a node overlooks an empty folder that stands for a member which is out, just as if that host were switched off (`node/status/mod.rs`). `status` still reports it.

## Cost

None.

## Tests

`a_third_empty_folder_that_has_gone_out_joins_once_all_is_repaired_without_it` fails without the fix.
