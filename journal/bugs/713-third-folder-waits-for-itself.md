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

## Attack

A tester ran the three first cases again. Each time the third joined by itself once it was out, and nothing was lost.

Then the three holders of one object started unmounted in turn, in clusters of four, five, six and eight hosts. In all seven runs the third went out and was still waiting after 75 s, also when only a snapshot named the object, and `status` named the disk.
Mounting it brought the object back in five runs of five. Deleting the snapshot let the empty one join within 8 s if nothing else was lost, and rightly didn't when the disk had lost an object too.
With nothing at stake and recovery paused, it waited until recovery was resumed.
