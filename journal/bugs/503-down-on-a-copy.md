# Bug 503: `kelpie down` on a copy of a folder stops the original's cluster

Status: fixed.

## How it showed

A tester of the operator's tools found it. The command then advised `kelpie up` on the copy, which would have started an old backup on the same ports.

## Cause

`down` looked for nodes by the paths in `cluster.json`, where `up` works them out from the folder.

## Fix

`down` does that too.

## Cost

If the folder is renamed under a running cluster, `down` on the new name finds no nodes.

## Tests

`down_on_a_copy_of_a_folder_spares_the_original` failed without the fix.

## Attack

A tester ran `down` on a copy and on a copy made of hard links, and `up` and then `down` on the copy. The original kept serving. `down` through a symbolic link stopped it, as it should.
The cost also applies to a bind mount of the folder: `down` there says that it stopped 0 nodes, and exits 0.
