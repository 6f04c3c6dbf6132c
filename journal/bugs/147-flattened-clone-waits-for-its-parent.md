# Bug 147: a flattened clone's commands wait for its former parent

Status: fixed.

## How it showed

It was a lead: with no fault, commands to one clone once came 6 s apart, and the last exited 3. In the simulator, with only the former parent's writer slow, ten resizes of a flattened clone took 11 s.
The first sighting, whose parent had been deleted, wasn't reproduced.

## Cause

After each change to its listing, a clone that needs no parent asks again for its hold to be lifted. The same task tells the catalog of changes, and a command waits for that.

## Fix

A newer change interrupts the request (`Disk::do_chores`), which is made again once the catalog has heard. The change counts as listed only when a request has succeeded, as before, so no hold is forgotten.

## Cost

None.

## Tests

`a_flattened_clones_commands_do_not_wait_for_its_former_parent` fails without the fix.

## Attack

A review added `a_flattened_clone_lets_go_of_its_parent_however_often_that_is_interrupted`, in which commands interrupt the request and the clone's node may then restart. The hold is lifted, and the clone outlives its parent. It needed no fix.
