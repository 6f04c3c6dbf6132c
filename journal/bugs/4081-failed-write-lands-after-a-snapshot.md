# Bug 4081: a write that has failed takes effect after a snapshot has shown it lost

Status: open.

Harm: data.

Known issue: A write that fails because its gateway is cut off can still take effect when the gateway is back, even though a snapshot that was taken after the error lacks it. It never lands on a later write, and the snapshot doesn't change. After an I/O error, read the disk itself to learn what it holds, or use `--outage wait`. No test repeats it.

## How it showed

In [an outside test](../outside-release.md), a mapped disk's gateway was starved of CPU, and writes failed. Two snapshots that were taken after two of those errors lacked both writes, and later ones had them. It then showed at the first try over both NBD and vhost-user:

1. Attach a disk at a gateway-only node, with `--outage fail`, and write `A` to block 0.
2. Cut that node off, and write `B` to block 0. That fails after 25 s.
3. Take a snapshot through another node. Its block 0 has `A`.
4. Mend the link, and write to some other block. The guest's block 0 now has `B`.

That breaks D12, if a snapshot's read counts as one that shows a write to be lost. Nothing in that promise says otherwise. D13 holds. With a migration's destination as the reader in step 3, the block stayed `A`.

## Cause

By reading: `DiskState::resume` appends again every change of the attachment that the new session lacks, whether or not anybody still waits for it. Only writes that are withheld for lack of room are given up once none is awaited. Another node's takeover for a snapshot leaves the attachment in force.

## A possible fix

This wasn't built. `resume` could leave out the lost changes if none was committed and no write is awaited, as it does with withheld ones. That isn't the whole kind: a failed write may lie before one that is still awaited, and a later write's edges may have been filled from it.
