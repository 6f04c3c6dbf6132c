# Bug 504: while data moves to new hosts, `check` says that it is lost

Status: fixed.

## How it showed

A tester of the operator's tools found it, with no fault. Five hosts were added to five. `kelpie check` named bytes that the disk had lost, and `status` warned of data with no copy. All were intact on their former homes. The runbook says to overwrite such bytes.

## Cause

The check asked only an object's present homes, and all three can be new.

## Fix

If no home has a good copy, it asks every other node that is up, and then the homes again, in case the copy has just moved. An object that they have all of between them is degraded, and the finding says where it is. Bytes are named as lost only if no node that is up can serve them.

## Cost

A check that finds such objects asks every node about them.

## Tests

`checking::data_that_has_yet_to_move_to_new_hosts_is_not_called_lost` failed without the fix. The original case, with recovery paused, no longer shows it.
The first fix looked only for whole copies, and an attack on it found that a write during the move brought the false report back. `data_whose_new_hosts_have_only_its_latest_writes_is_not_called_lost` has that case.
