# Giving up destroys nothing

## The problem

After `accept-loss`, a block that could be read could become an error ([660](bugs/660-stray-beside-a-survivors-drive.md), [662](bugs/662-survivors-spread-lost-blocks.md)). Four simulator tests showed it, and a tester lost 2 to 4 blocks of 8 on real processes.
A lost record's block replaces the one that the salvaged disk names, and recovery spread that to every copy.

Each earlier fix tried to tell *which* copies had such blocks: hosts that rejoin, drives whose label had missed a loss, drives that came before the loss was accepted, a stalled store in a data directory. That can't be finished, since a survivor that stored the lost write-back itself has no mark on it.

## Options

| Option | Verdict |
|---|---|
| Screen the survivors too | Only thought through. A screening trusts the copies that aren't being screened, and there would be none. |
| Cut fetches only for salvaged disks, by asking their keepers | Built for bug 662, and failed: 8 slots of 20 were still lost, and every repair waited for a log. |
| Copy the disk into a new branch, each block before it is first shown | Safe in a small model without snapshots; not built. It must copy every snapshot and every clone's view too, needs room for all that just after three hosts are gone, and shows nothing on full drives. What returns can't fill a block that wasn't copied. |
| Seal old objects at the salvaged version | Not built. A seal that recovery spreads destroyed live data in the same model, and one that doesn't spread reaches no drive that is away. |
| **No copy takes another's word that a block is dead** | Built. |

An object is only ever written by one history, so its copies never disagree about what was written. They disagree only about what is *needed*: floors and discarded blocks are their writer's opinion. Invariant 7 already says to delete only on proof, and another copy's floor is no proof.

## What each part gains

The model (`crates/testing/model/src/salvages`) runs the store's own merge, fill, evidence and Retain, on three copies that begin with any of the write-backs.

Its three scenarios are safe in 520,875, 178,238 and 29,243 states.

| Part | Without it |
|---|---|
| A fetch only fills | One fetch destroys the last good block. |
| Evidence before a surplus copy is dropped | Homes that took the bad copy cover as much, and the good one goes. This is why the guard for 662 failed. |
| The bytes too, and not only the evidence | The same. |
| Homes give each other evidence | Nothing is lost, but the block has one good copy for good. |
| A reader asks on after *gone* | Not modelled. A read would depend on which holder is quickest. |

Filling is unconditional, so that it doesn't depend on any node having heard of the loss. Comparing isn't: a stand-in's patch of a busy object always has blocks that the homes have rightly replaced, and would hand those back for ever. So only frozen objects are compared, and those whose log can't say.

## What it costs

A copy that catches up keeps the blocks that were overwritten meanwhile, until an audit half a second later. So each such block is written twice, as under a snapshot, and needs a spare page. That wasn't measured on real drives.
A damaged block that others have replaced is now cleared by the holder's own audit, within 5 s, where their word did it within 1 s.

Gone are the screening, the file `rejoining`, two fields of a drive's label, the refusal of strays and of early drives, and the refusal of `accept-loss` for a stalled store. A host that rejoins serves at once.

## What failed

- The code was written before the model, and the model broke it at once. A fetch that is cut short leaves blocks that the copy doesn't cover, and one of those is still served at its own position. The next fetch put a discarded stand-in over it. A fill now goes round every block that has bytes.
- Two tests expected an error where the block now survives. One holder had missed the lost write, and used to fetch it.
- A writer of the lost records that survives could still write them back after the salvage, which is no fill. A step that ends such sessions before any loss is accepted was built, and taken out again: the test (`salvage::late_writers`) destroyed nothing without it in 8 seeds. A writer that lasts 3 s is one of its log's keepers, and so is fenced by the salvage.
- Several tests had one seed's placement or timing written into them, and failed for that alone when a start made one write less. They now look for a seed, or a disk id, that leads to their case.

## What is left

While recovery hasn't joined them, a block that takes one node's base *and* another's patch may fail to read for a time, once either has fetched a bad copy. It returns with the comparison. Reads now [get round that](bugs/2495-no-one-copy-serves-a-read.md).

Write-back and freeing by a surviving writer aren't fenced at the holders. One that is no keeper, is held up until after the salvage, and hears nothing of that, could replace a block that had been read.

After a restore, a surplus copy is dropped on coverage alone, since no holder can tell that from a power cut. Only the survey has copies compared then. Every drop has since come to [need a proof](dropping-copies.md).

All three were only reasoned.
