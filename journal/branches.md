# Branches: names that carry their history

## The problem

An object's id was its disk, its slot and the position of its birth, and a version is a position too. A log that goes back hands the same positions out again. A holder that still has the first ones then wins every merge,
so new writes read as undone data ([bug 750](bugs/750-backups-made-in-turn.md), [bug 700](bugs/700-later-files-after-a-restore.md)).

The earlier answer was to notice, and leap: a salvage or a noticed restore skipped 2³² positions times a count. Testers broke that three ways. A restore by volume snapshots can't be noticed. Two restores of one backup have the same count.
And the leap needed a checkpoint first, so a full cluster refused trims ([bug 751](bugs/751-trim-after-a-move.md)).

## The rule

Every takeover that can't show that nothing was lost starts a random branch, at the last checkpoint. [The manual](../docs/internals/objects.md#branches) has the details.

| Option | Outcome |
|---|---|
| A random number in each version | An earlier, smaller model lost new writes: reads are refused rightly, but a merge still drops the lower position. |
| Sealing old objects, with recovery spreading the seal | In that model a drill's seal destroyed the live data. |
| Branches that are counted | [The model](models.md#branches) fails with two restores of one backup. |
| Branching after the tail | The model reads another write, when the tail has a record that was never committed. |
| New ids only for slots that have no object | The model loses a new write. |
| **A random branch, at the checkpoint** | Safe in five scenarios, of up to 564,488 states. |

The record is appended after the tail, and yet the branch begins before it. The fold looks ahead for such records, and does the whole tail in the last one's branch (`Meta::ready_for`). That is still a function of the log alone,
since a takeover first trims to the newest checkpoint. The leap had folded the tail twice, moved its positions, and forbidden writes until then. All of that went, but for some 60 lines that finish a leap which format 9 had begun.

A second power cut gives the tail another branch. The first's write-back may have emptied a staged object by then, so a successor looks through every object of the slot, and goes by the pointer's fingerprints. The model loses a write without that.

## Freeing

"Any committed checkpoint will do, however old" stopped being true. A new branch's staged object can be born below an old horizon, and an undone checkpoint is far ahead of the live log. But the opposite is needed too: an undone object
may be born at a position that an idle disk never reaches.

| Option | Why not, or why |
|---|---|
| List every ancestor in the checkpoint | It grows for ever, and still can't tell an undone branch from a later one. Only thought through. |
| Ask the writer about every object of another branch | After a power cut every holder would take every idle disk over. Only thought through. |
| **List the last 16, and ask the writer about the rest** | A branch is on record before it has an object. So if the writer is still in the checkpoint's branch, any other that was seen earlier is dead. |

A torn write-back used to be mended by doing it again, and now nobody writes to that object. So the branch's first checkpoint folds the tail as the earlier writers did, only to learn what they may have stored, and frees that.

Holds on clones may be lost with the log's end, so each branch asks the catalog for the disk's clones. Only a salvage also searches every node for nameless ones. Otherwise one dead host would keep every disk from freeing anything after a power cut.
The price: a clone that a restore left with a log, no name and no hold may have errors where it inherited.

## The encoding

A varint of 128 bits with a zero upper half has the bytes of the 64-bit one. So the branch is put above the disk's number, and branch zero is format 9, byte for byte, in the store's log, directories, checkpoints and pointers.
It seeds the hash of a block's address, and seed zero is the old hash.

Eight bytes for each layer would have made a full page half as large again, in the gateway's cache too. So a page lists its branches once, and a layer takes one more byte.
The store's row grew from 48 bytes to 56, which is 40 MB on a host of 20 TB. A table of branches there would have saved that, at the price of counting references; it wasn't built.

## Merging

This is about what is copied. It was first done in the background, and is now done [only beside a guest's write](merging-beside-writes.md).
All figures are the simulator's, for a disk of 16 MiB that had 2% overwritten after each of 50 power cuts, against the same writes with none.

| Policy | Reads of 1 MiB take | Space |
|---|--:|--:|
| Keep the largest old layer until it is the smaller half | 1.29 times | 1.00 times |
| **Copy every layer that no snapshot has** | 1.06 times | 0.99 times |

The first was built first, in 1b9c77d8, since it never copies more than the guest has written. The guess was that two layers would cost little. But a read waits for the slower of two calls, and for good. So since 209da372 one write to a slot has all 4 MiB copied,
once for each power cut. That is why the rate is only 8 MiB/s for a node. A host whose guests touch 5% of the slots of 6.7 TB is done in 12 hours. Merging in the background was [later given up](merging-beside-writes.md).
Another wrong guess was that the first figure came from reading a cold inode; warming it changed nothing.

The same was run once on five real processes, with a disk of 64 MiB, a debug build, and a machine so overloaded that the times say little. Both disks ended with 57 copies, in 203 MB against 204.
The median of 15 passes took 231 ms against 272 in reads of 1 MiB, and 235 against 224 for 300 single blocks.

Under snapshots, copying takes room twice. With a snapshot after each power cut, and the last seven kept:

| Shared layers are copied, in a slot with more than four | Reads of 1 MiB take | Space |
|---|--:|--:|
| if at most twice the size of what they join (an earlier, shorter run) | 1.29 times | 1.36 times |
| **and only up to 128 blocks** | 1.5 times | 1.25 times |

Neither meets the aim of 1.2 times in the same space, which holds again once the snapshots are deleted. Room was preferred, since a full drive stops guests. A read of one block is never slower.
What would give both is a merge by reference on the holders, with two objects sharing pages. The store can't do that.

Copies go through the log, like a flatten's, so they need no rules of their own for takeovers. Unlike a flatten's they take no turn among the guest's writes: the old block can't change, so it is read first, and left out if the disk no longer has it.

## Full drives

An overwrite used to go in place. After a branch it takes new room first. With 12 MiB free and 64 MiB to overwrite, the first try only freed the old blocks ahead of a checkpoint that had no room. The keepers' logs then took each MiB that was freed,
the checkpoint never fitted, and one run of two ended in `ENOSPC`. Now a checkpoint that gives back as much as it takes may use the reserves, and the drives are used as in a run with no power cut.

## What else changed

- A salvaged disk whose inode is lost now takes writes into its log, as any disk without its inode does.
- Positions repeat across branches, so the catalog orders a disk's listings by branch too, and an open snapshot is known by its position and its time.
- The survey after a power cut asks the homes a second time, for objects with later writes than the disk names. `check` reads their maps.

## What all the new rules cost the main number

fa0616ac against 20f80093, which also has eras, tokens and URLs. They took turns on one 32-core VM, each with its own `scripts/compare --systems kelpie --rows host`. No run had an error or a wrong answer. Waits are of durable writes, in ms.

| | fa0616ac | 20f80093 |
|---|--:|--:|
| Before the freeze: p99 | 118, 23, 27 | **100, 199, 280** |
| Before: p99.9 | 153, 35, 40 | **147, 241, 333** |
| After: p99 | 25, 32, 30 | 29, 29, 31 |
| After: p99.9 | 46, 97, 47 | 50, 49, 57 |
| Three copies again, s | 22, 22, 24 | 24, 24, 24 |
| I/Os a CPU-second, before | 1,440, 1,401, 1,354 | 1,502, 1,462, 1,465 |

After the freeze nothing has changed. Before it, the tail was long in all three new runs and in one old one. The cause hasn't been looked for, and no rule was timed by itself.
