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

## Attack

A review ran the original case on real processes, and it held. It then **broke the fix** by writing 4 KiB to each object while the data was on its way. The new homes then have only a patch, and the former ones only the older part.
The check judges each copy alone, so it called 8 of 96 objects lost and named their bytes, although all read right. That was so in all four runs, with recovery paused or limited, and after a drain. It passed once recovery had ended.

No run passed while copies were away from their homes.

A tester ran that case against the second fix, on real processes, adding five hosts to five and eight to eight. Nothing was called lost. The first fix's test asserts what it did.

**It still fails if an object's three former homes are paused.** `check` then says that the disk has lost its bytes, and `status` that data may have no copy, although all read right once they resume. That was so in three runs, with and without a write
during the move, and not with two paused. Only nodes that are up are asked, and only present homes count as silent. It breaks D20.
