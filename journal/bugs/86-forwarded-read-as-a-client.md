# Bug 86: `detach` is refused as in use after its client has left

Status: fixed.

## How it showed

Simulator seed 1008679, at 6fbfada: a migration was called off, the VM left its source, and `detach` there said that the node still had a client.

## Cause

The system was wrong, and not the simulator. A read that the destination had forwarded was still waiting at the source, and it held the source's attachment, which counts as a client.

## Fix

A forwarded read is dropped when the writer's own connection ends. Its sender looks for the writer again, as after any failure.

## Cost

None.

## Tests

`a_read_for_the_other_node_of_a_migration_does_not_count_as_a_client`, which got the same refusal without the fix.

## Attack

A review read the fix, ran nothing, and found no fault.
