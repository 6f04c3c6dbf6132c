# Bug 1808: a guest that is paused in its boot loader hangs, with `queue-size=256`

Status: fixed.

## How it showed

An outside test of clients and connectors found it. After one pause and resume, some of the boot loader's reads failed, and it hung.

## Cause

Part of the stamp went in the two bytes after the used ring. The specification reserves them, but SeaBIOS's largest ring evidently has other data there.

## Fix

Without `EVENT_IDX`, those bytes are used only if they are blank, and are blanked again at the start. Otherwise the ring's flags take their place. A guest in that state can't migrate to a relay of 0.2.0, which refuses it.

## Tests

`a_stamp_leaves_alone_what_a_driver_keeps_after_its_ring` fails without the fix. The script that first showed the bug no longer does.
