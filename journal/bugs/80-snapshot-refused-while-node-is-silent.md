# Bug 80: a snapshot or migration is refused while a reserved `writeback` disk's node is silent

Status: open.

Known issue: if a reserved `writeback` disk's node stops answering within a second or so of an unflushed write, `snapshot create` and `disk migrate` are refused until the node is back, or until `--force` has ended its part.

## How it showed

The node of a VM that was writing was killed. `snapshot create` was refused after 19 s, naming the node, although a reservation is meant to allow snapshots.

## Cause

The node may have answered writes that exist only in its memory, and a dead node can't be told from one that is cut off. A snapshot without them breaks P3. Making that true afterwards, by dropping them when the node returns, breaks P4.
A migration would let the destination end the attachment, with the same effect. Right data comes before service, so the command is refused.

## What was tried

Nothing new was built. [snapshots.md](../snapshots.md) has an earlier attempt, and why it was undone. While answered writes can be in one node's memory alone, the argument above leaves no way out.

One fix is left to try, and it has become cheaper. Since [bug 33](33-replaced-gateway-answers-writes.md) a cached write waits for a round trip to its keepers anyway. If it waited instead until three of them had the record in memory, a takeover would find every
answered write unless keepers had restarted too, and only then would the refusal be needed. That changes what a keeper acknowledges and what a takeover may conclude, so it needs the model first.

## Cost

None.

## Tests

`a_busy_writeback_vms_disk_can_be_snapshotted_and_migrated_while_its_node_is_silent` is expected to fail. Its control, `an_idle_writeback_vms_disk_can_be_snapshotted_and_migrated_while_its_node_is_silent`, passes.
