# Bug 2071: a store whose log is cut short by rot counts as whole

Status: fixed.

## How it showed

In an outside test of the operator's tools. One page rotted in both mirrors of a store's log, and the node was restarted cleanly. Health was `ok`, and two more losses cost a snapshot its blocks.

## Cause

A bad page passes for the log's end. The older roots name pages that have since been overwritten, and rot changes no file's times, so the store wasn't read.

## Fix

The note of the files' times also says where the log ends, and a store that opens with another end is read. A note of 0.2.0 is taken as it is. After going back, 0.2.0 doesn't know the new note, and reads its stores once.

## Tests

`unread_copies::a_store_whose_log_was_cut_short_by_rot_is_read`.
