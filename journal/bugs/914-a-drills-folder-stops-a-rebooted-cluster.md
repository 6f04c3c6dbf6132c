# Bug 914: one folder of a drill stops a cluster that is coming back from a power cut

Status: open.

Known issue: if a cluster has had no epoch since a backup, and one host starts on a folder of that backup's drill as the power returns, no disk is served. `status` may advise `accept-loss` or `member remove`: run neither. Stop that host, empty it, and run `confirm-voter`. Nothing is lost.

## How it showed

The rule's author listed it as a change of behaviour. [An attack on eras](../attack-on-eras.md) ran it in the simulator, with twelve hosts. The stray was neither a voter nor a keeper of the disk, which stayed unreadable. A stray is meant to stop nobody else.

## Cause

A node that can't prove its memory, and meets a later era that too few vouch for, answers no calls. It can't tell the stray from the one real member that [ghosts](../../docs/fault-model.md#ghosts) may meet.

## What was tried

The author first let such a node go on, and that widened the ghosts' limit. Right data comes before service, so the stop stays. The advice beside it could be left out, which wasn't built.

## Tests

`a_drills_folder_that_is_up_first_after_a_power_cut_stops_nobody` is expected to fail. `a_cluster_at_the_epoch_of_its_backup_goes_on_once_two_folders_of_a_drill_are_emptied` takes the way out.
