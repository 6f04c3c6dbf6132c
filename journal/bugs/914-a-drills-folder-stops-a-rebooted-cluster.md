# Bug 914: one folder of a drill stops a cluster that is coming back from a power cut

Status: fixed.

## How it showed

The rule's author listed it as a change of behaviour. [An attack on eras](../attack-on-eras.md) ran it in the simulator, with twelve hosts. The stray was neither a voter nor a keeper of the disk, which stayed unreadable. A stray is meant to stop nobody else.

## Cause

A node that can't prove its memory, and meets a later era that too few vouch for, answers no calls. It can't tell the stray from the one real member that [ghosts](../../docs/internals/rollbacks.md#ghosts) may meet.

## Fix

The two can be told apart by the later epoch's own members. Beside ghosts, three of those are silent or vouch. Beside a stray, nearly all answer and know nothing of it. In that case the epoch is outnumbered, and its holders count as silent.
If it lists a host that the node's own epoch doesn't, or if three of those asked vouch or are silent, the node still serves nothing: that may be the real cluster.

## Tests

`a_drills_folder_that_is_up_first_after_a_power_cut_stops_nobody` passes. It used to pick any stray that didn't keep the disk, and in one seed the disk then still waited, along with six shards of the catalog that waited for the stray as for any silent host.
It now first shows that the disk is served with that host off. `one_real_host_of_a_later_era_keeps_the_old_folders_from_serving` is the control, unchanged.
