# Every answered write is saved

**The problem.** A reserved `writeback` disk answered writes from its gateway's memory. When that node died, QEMU reconnected and flushed, so the log had to know beforehand that writes might be lost, and the VM had to get errors.
That took two kinds of record, a flag that followed the disk through detaches, clones and salvages, writes that were answered and withheld on full drives, and a stop that could wait for ever.
Three bugs stayed open, each with a proof that no node could fix it while such writes exist: [80](bugs/80-snapshot-refused-while-node-is-silent.md), [112](bugs/112-suspended-guest-moves.md) and [205](bugs/205-reboot-does-not-end-a-loss.md).

## What it bought

Since [bug 33](bugs/33-replaced-gateway-answers-writes.md) a cached write had waited for a round to the keepers, and saved only their sync. These are fa0616ac with five nodes and 4 KiB writes, all on two cores of a busy machine, in three runs of 1 or 2 s.

| | `writethrough` | `writeback` |
|---|--:|--:|
| An unflushed write at depth 1, median ms | 0.59-0.71 | 0.33-0.34 |
| Writes at depth 32, thousands a second | 13.4-13.6 | 12.3-14.1 |
| A write and its flush, median ms | 0.70-0.78 | 1.33-1.35 |

So it halved a lone unflushed write, gained nothing at depth, and nearly doubled the durable write, which is the project's main number. Drives with slower syncs would favour it more; that wasn't measured.

## Options

| | Verdict |
|---|---|
| Keep it, off by default | The three bugs stay, and so does the code. |
| Answer once the keepers have the write in memory | Only thought about. A loss gets rarer, but a power cut still makes one, so all the code for losses stays. |
| Remove it | Chosen. |

## A flush asks nobody

A flush used to wait for a confirming round, so that a replaced gateway never said that all was well. But all *is* well: each write that it answered was committed before it was replaced. So the round went, and with it the flush's charge against the disk's limits.
A flush still fails where the node knows that its client has been replaced. A VM whose attachment has ended may only have lost the log to a migration's other node, so there the flush asks the log first.
The gain is one round trip for each durable write. It wasn't measured by itself.

The price is that a flush can succeed at a node that has been replaced and hasn't heard. Two tests sent a read and a flush together to such a node, and expected both to fail. They now send the flush after the read.
The swarm lets a replaced client's flush succeed until that client has had one error, and no longer takes a flush as a sign that the disk was being served.

## Disks of folder format 9

Their logs may end between `Unflushed` and `Flushed`. No process outlives the upgrade, so that is a loss, as `writes_lost` is. Such an export is refused until `attach --force` or `detach`.
It used to open and give errors, so that QEMU wouldn't reconnect for ever. With the VMs stopped for the upgrade, a refusal says more, and needs no error of its own.
The disk also remembers that it was `writeback` until its next reservation command, because a salvage could lose the only sign of a cached write.

## A wrong guess

The tests that cut a gateway off with a cached write now cut it off with an unanswered one, and at first expected that write to be lost. Five failed: the gateway is a keeper too, and 20 ms is enough for its own drive. They accept either outcome, and one checks that a snapshot and the disk agree.
