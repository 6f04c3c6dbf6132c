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
| A keeper's records and mark, when its log has moved or its node has rejoined | `log/keeper/acceptor.rs` | A later roster of one set leaves it out, and a quorum of that set has stored it. |
| The same, if they are of another branch | `log/keeper/acceptor.rs` | Three trusted seats are on the other, and its own has no more salvages or is a removed node's. |
| The same, when the keeper is given a seat in another branch | `log/keeper/kept.rs` | A takeover has chosen that branch. In a fork, that takes the operator's word. |
| An older author's records beyond a mark | `log/keeper/kept.rs` | The mark is committed, so they can never join the log. |
| A record or mark that is damaged | `log/keeper/recall.rs`, `loading.rs` | It is surely ruined, and not just unreadable. The keeper takes a new tenure, so it counts as a loss. |
| An empty seat of a log whose creation failed | `log/keeper/acceptor.rs` | Its creator's word, and it holds no roster, mark or record. |
| A pointer | `log/keeper/pointers.rs` | Three homes durably know as much, and every former peer has moved on. |
| All of a founder's logs | `membership/refounding.rs` | It stored no epoch, or has given up a cluster that never had three hosts. |
| A drive, by `drive remove` | `drives/commands.rs` | Nothing on it is erased. |

This list was checked against every call that removes from a store or a keeper's file. One proof turned out too weak: [one keeper's checkpoint](bugs/2272-undone-mark-frees-restored-blocks.md) could be of an undone history.

## Random schedules

The simulator's plain seeds can't lose data by these four bugs: a host that has rotted counts as one of their two losses until it is emptied, and its copies are excused.
So `returning::random_returns` has a schedule of its own. Up to three hosts or drives go in turn, are repaired without, and come back together, damaged and slow. Seeds 0 to 199 pass, and the tests keep eight.
With the reading switched off, both hosts and drives lose a saved block, which `sabotage::confirm_unread_in_random_schedules` checks.

## Older suspicions

| Suspicion | Outcome |
|---|---|
| A patch on a second drive is dropped unoffered (bug 666) | Refuted. A `Redundant` removes one store's copy, and `a_write_is_found_in_a_patch_that_has_yet_to_be_united_with_the_best_copy` shows the other staying. |
| After a restore, a surplus copy goes on coverage alone | Ended by `Redundant`. `--restores` excuses no block that a stray costs. |
| Seed 1347 had health `ok` with two copies | It can't be replayed. Every plain seed now checks the copies at each `ok`. |
| Seed 17 of `--restores` gave an undone block | It can't be replayed either. The judge has no excuse for that, and no seed has shown it since bug 917's fix. |
| A keeper's entry that can't be decoded, or a frame with both tables lost, brings back removed records | By reading, either changes every tenure of that keeper, so it is a loss that shows. What comes back is what a rollback would bring, and that is borne even unseen. A newer release's entries are kept out by the folder's format. |
| A rollback that only a marker showed is trusted after a reboot | It was bug 1723, and is fixed. |
| A removal counts unproven keepers as whole | True, and it takes a third loss that shows nowhere: one silent rollback beside the two that leave. The keepers have the bits of a plain power cut, after which such a removal must be harmless. |
| Two hosts of seven were said to have the last copies of two named disks, and of four nameless ones | The nameless ones fit [bug 2280](bugs/2280-unborn-disk-is-at-stake.md), which is fixed. The named ones weren't reproduced. Half of the seeds of `--restores` that have no losses now end with a power cut and the removal of two hosts, after snapshots, clones and deletions. None has named a disk, and all read whole afterwards. Bugs 204 and 1705 gave such alarms for named and for deleted disks, and are fixed. The run's own data is gone, so that is an inference. |
