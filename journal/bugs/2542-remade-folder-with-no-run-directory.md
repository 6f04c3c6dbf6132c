# Bug 2542: with no run directory, a remade folder lets a replaced QEMU into the next VM's disk

Status: fixed.

## How it showed

It is what [bug 1146](1146-socket-folder-made-again.md)'s fix left. That bug's test showed it, once its node was given a run directory that can't be made.

## Cause

The spare note had no other place.

## Fix

Such a node keeps its spares in its first `--socket-dir`, above the VMs' folders. It has nothing to go by if that is emptied too.

## Tests

`a_replaced_vm_is_kept_from_a_remade_folder_by_a_node_with_no_run_directory` fails without the fix.
