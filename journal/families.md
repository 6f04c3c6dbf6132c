# Families: every feature that shares blocks, in one seed

## The problem

Outside tests of 0.4.0 found four bugs where two features meet, each of which had passed alone: [a group and a clone](bugs/4240-pending-snapshot-loses-inherited-blocks.md), [a flatten and a bill](bugs/4241-flattened-clone-is-never-billed.md), [a rollback and a bill](bugs/4242-rollback-bills-blocks-twice.md), and [a mirror and growth](bugs/4243-mirror-keeps-data-beyond-its-end.md).
The one random test of families had four seeds, and no groups, flattens, mirrors or trash. The swarm has most of those, but knows nothing of bills or of what is stored.

## What was built

`kelpie-sim --families` is a schedule of its own, so that no other seed's changes. One operator gives 90 commands to a family of up to five striped disks. The model has every block, with the write or flatten that stored it.

| Check | How |
|---|---|
| Nothing is freed too soon | There is no block cache, and each block is read just before its inode gives it up, and at every audit. A freed block never comes back, so that sees any wrong free of a block that could be read. |
| All else is freed | What the holders use must come down to the blocks that can be read, with an allowance for inodes and maps. At the end the cluster must be empty. |
| Each exact bill | It equals the model's, which sorts the disks by descent and gives each block to the first that reads it. |

A group's maker is slowed, and its disks are written and written back while their snapshots are pending. `check --repair` brings freeing on at those moments. Nodes restart between commands, and some seeds have a power cut.

## What failed

- **Even weights found too little.** With the fixes taken out, bug 4240 showed in one of 20 seeds, and bug 4242 in none. That takes three snapshots of one object, a rollback to the middle one, its deletion and a write, and commands were spread over five disks. Now each seed favours some commands, the next is likely to be for the same disk, most snapshots follow a write, and half of the rollbacks delete their snapshot. That still didn't show bug 4242 in 40 seeds, since long writes left no block unchanged across three snapshots. So the writes before a snapshot are of single blocks.
- **The first allowance forgot the stores' own maps,** and two of 64 seeds were a block or two over.
- **One seed with a power cut and a rollback billed a clone five blocks more than the model.** By reading, its parent had merged blocks that a snapshot on the abandoned line still kept, so they were stored twice and billed rightly. That wasn't confirmed, and is among [the leads](leads.md).
- **A power cut of three nodes** waits for `confirm-voter`, so only larger clusters get one.

## What it catches

A seed takes about 2 s of CPU. Seeds 0 to 63 pass. With each fix taken out by its rule:

| Rule | Bug | Seeds that fail |
|---|---|--:|
| `IgnorePendingSnapshots` | 4240 | 1 of 12 |
| `AskReleasedParents` | 4241 | 3 of 6 |
| `CompareOnlyNeighbours` | 4242 | 9 of 64 |
| `TrustShrinkingSenders` | 4243 | 1 of 6 |

## What it doesn't cover

- A leak of fewer blocks than the allowance, which is 12 and six for each inode, shows only if it outlives the family.
- Commands come one at a time, but for writes beside a group, and no fault strikes during one. The swarm does that.
- After a power cut, a slot with four old objects is merged, which copies blocks that the model can't name. So may one whose disk has been rolled back. Such a seed therefore has no rollbacks.
