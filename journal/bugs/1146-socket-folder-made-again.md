# Bug 1146: removing a VM's folder of sockets let its replaced QEMU into the next VM's disk

Status: fixed.

## How it showed

[An attack](../attack-on-clients.md) on real nodes. A client of an NBD socket was detached by force and went on running. Its folder was removed and made again, and a new reservation got the same path.
The old process connected with no export name, and wrote: in 3 tries of 3, with and without a restart of the node.

## Cause

Which process had which export was kept only in the note beside the socket. The node dropped a closed socket from its memory, and read the note again when the path was next used.

## Fix

Those bindings are also in a spare note in `--run-dir`, which is read if the first is missing. That folder outlasts the node's process and not a reboot, just as the bound processes do.

Moving the note there was only thought about. Nodes on one machine may share a folder of sockets, and a node needn't have a run directory. The data folder would not do, since it may be emptied or restored.

## What is left

A node that can't identify its clients relies on the note alone, since removing that is how an operator frees such a path. [Bug 2542](2542-remade-folder-with-no-run-directory.md) is about a node with no run directory.

## Tests

`a_replaced_vm_is_kept_from_a_path_whose_folder_was_removed_and_made_again`.

A reader suspected that a restored node with a stale note hangs up on a client that waits at a path which has changed hands. It doesn't, since a remembered socket stays open until every disk that is reserved there has answered. `a_stale_note_gives_no_new_client_the_disk_that_its_path_once_had` now requires that, over NBD.
