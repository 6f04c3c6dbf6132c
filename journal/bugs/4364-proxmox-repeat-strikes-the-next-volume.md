# Bug 4364: Proxmox repeats a delete by name, and strikes the next volume of that name

Status: fixed.

## How it showed

An outside reading of the drivers, by a model, suspected it. The test below loses the answer to `free_image`'s delete, and makes a volume of that name before the repeat. The new volume was deleted (C20). Only Proxmox's lock stood in the way.

## Cause

A name was taken for an identity. Each repeat is a new `kelpie` process, which looked the name up again. Renames, rollbacks, growth and deletes of snapshots and views were repeated in the same way.

## Fix

Those commands take `--disk-id`, and compare it with their ticket's disk, which is the only one that the command can reach. The plugin looks a volume's name up once in each operation, and takes any later disk of that name for absent.

Looking again before each repeat would have needed no option. It was only thought about, since a pause between the look and the command would still strike.

## Cost

One more `disk show` for growth and for deleting a snapshot. The plugin needs a `kelpie` of its own release, as its package already says.

## Tests

`a_repeat_after_a_lost_answer_spares_the_next_volume_of_that_name`.

The fix's first tests were seen to fail without it.
