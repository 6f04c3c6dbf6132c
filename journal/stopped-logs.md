# A log that can't be replayed

**The problem.** A record that didn't decode, or a checkpoint too large to send, aborted the node that took the log. A keeper then adopted the log and aborted in its turn, at every start.

**Chosen:** the node stays the log's writer and appends nothing ([the rules](../docs/internals/bounds.md#a-log-that-cant-be-replayed)). The alternatives were only reasoned about:

- *Give the log up again.* Its keepers would adopt it every second or so, each takeover adds a record that no checkpoint could trim, and nobody would move it off a dead keeper.
- *Run a session on a blank state.* Every path that reads the state would then have to know that it is false. One that didn't would tell a VM that its reservation had ended.

Decoding isn't enough. A record can decode and still trip an assertion, as a rollback to a snapshot that doesn't exist would, so a replay tests each against the state first.

**Deleting.** The writer commits the checkpoint of a blank, deleted disk over the log, and the next session clears it away like any other. That is refused while the catalog lists a clone, since the
holds are in the state that can't be read. Hiding the name and keeping the objects for the clones would be kinder, and hasn't been built.

**A salvage** of such a log is noted as a record, even though this node can't apply it. A release that can replay the log must not use the lost records' positions or ids again.

**Checked** with switches that garble a disk's records, its checkpoints or a shard's, and with a checkpoint limit set too low. With the abort put back, the three simulated tests and the one on real processes all fail.
