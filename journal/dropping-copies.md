# A copy is read before another goes in its favour

## The problem

Outside tests lost saved writes with no fault since the last `ok`: bugs [1701](bugs/1701-a-store-that-is-being-read-vouches.md), [1702](bugs/1702-a-drive-that-is-being-read-vouches.md), [1711](bugs/1711-failed-drives-return-and-win.md) and [1712](bugs/1712-returning-hosts-win.md).
A host or a drive came back with damage, its store's log said that it covered the object, and the good copy was dropped on that. The model had damage, but only of the kind that a holder knows of.
After a restore the same word was taken from a copy in which undone writes had replaced blocks.

## Options

Only the last was built.

| Option | |
|---|---|
| A store that is unread confirms nothing | Rot leaves no sign, so it misses 1711 and 1712. And every drop would wait up to six hours. |
| Also distrust whatever has been away or has failed | It takes a rule for "away", a mark for each copy, and still misses rot on a host that never left, and undone writes. |
| The home reads its whole copy | A patch of one block would cost three readings of 4 MiB, or of gigabytes with many snapshots. It misses undone writes. |
| The copy that is to go sends its evidence, and the others read just those blocks | It costs in proportion to what is dropped, and needs no state and no new message. |

`Store::reconcile` now reads. `Store::prove_redundant` gives a `Redundant`, which is the only way to remove a copy that can be read and isn't garbage. It is void once the copy has gained anything.

## What it costs

- Each byte that a node drops is read on three hosts first, at the pace of recovery. Each byte that moves between a node's drives is read back. Nothing is dropped while recovery is paused.
- A home can't tell a block that was rightly overwritten from one that an undone write replaced. So it takes back either kind, and its audit frees the first kind half a second later. That takes room, so a drive with none keeps such a surplus copy waiting.
- Write-back that replaces a block during the comparison is let pass. Otherwise, we reasoned, a drain beside a hot block would never end.

The time of a rebalancing on real drives wasn't measured.

## Everything that deletes or overwrites

| What goes | Where | On what proof |
|---|---|---|
| A stand-in's patch or copy, a former home's after rebalancing, a draining node's, and what a node brings with `--rejoin` | `holder/recovery/surplus.rs` | `Redundant`, from all three homes, in one epoch, after each said that it covers as much. A lesser copy on a second drive needs its own. |
| A copy on the wrong drive: filling, draining, shedding, or a drive that is back | `drives/mover.rs` | `Redundant`, from the other drive, which has no known damage in it. |
| A staged object whose write was given up in a salvage | `holder/lost_writes.rs` | `Redundant`: three copies of the real object were read, and sent what they had as damaged. |
| A copy whose map is on bad sectors | `holder/recovery/mend.rs` | It can give no evidence. Another holder has read a copy that covers as much, and found no damage. |
| A copy whose map is ruined | `store/load.rs` | Both mirrors gave the same wrong bytes twice, on a drive that reads a known page well. It is reported as a loss. |
| A block, by write-back | `store/rules` | A committed record replaces it, and no snapshot lies between. It is [refused](bugs/1721-late-write-back-after-a-salvage.md) if it was sent before a loss was accepted. |
| A damaged block, by mending | `store/rules/fill.rs` | The new bytes are of the same position, and pass its checksum. A fill replaces nothing else. |
| A staged object, by write-back | `store/promote.rs` | Its pages are in the real object in the same commit, or its bytes are durable there. |
| Blocks and objects that nothing names | `gateway/disk/sweep.rs`, `node/leaks.rs` | A committed checkpoint. On full drives, committed records. Nothing of an earlier branch until its clones have been sought. |
| A deleted snapshot's blocks | `node/reclaim.rs` | Committed checkpoints of all its clones, and of theirs. |
| All of a disk's objects, and its log | `gateway/disk/chores.rs`, `gateway/disk/takeover.rs`, `node/adoption.rs` | A tombstone in the catalog. |
| A log's records up to a checkpoint | `log/writer/marks.rs` | Three hosts have synced the changes, and the checkpoint is committed. |
| A log's records after a salvage | `log/salvage.rs` | The operator's word. |
| A drive, by `drive remove` | `drives/commands.rs` | Nothing on it is erased. |

A keeper's seat, when its log moves or its node rejoins, goes by [the log's rules](../docs/log.md).
