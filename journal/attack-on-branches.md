# An attack on the branches

Every power cut now starts a [branch](branches.md), so code that once ran only after a salvage runs in plain use. This is a fresh look at it, at [the log's branches](undone-keepers.md), at [fills](giving-up.md) and at the catalog's ids.
It found no lost write and no wrong block under plain use and ordinary faults. It found three other bugs. Everything was run in the simulator, and nothing on real processes.

## What broke

| Bug | What happens | Status |
|---|---|---|
| [880](bugs/880-branch-ends-a-snapshots-url.md) | A branch ends the URL of a snapshot that no checkpoint has yet | fixed |
| [881](bugs/881-one-absent-host-stops-all-freeing.md) | After a power cut, one shard that waits for a host keeps every disk from freeing anything | fixed |
| [882](bugs/882-merging-spoils-backups-made-in-turn.md) | Merging makes backups in turn lose whole slots, with no guest writing: 5 of 32, against none | fixed |

## What held

`sim/tests/sim/random_branches.rs` takes 80 steps on up to four disks: logged and staged writes, trims, snapshots and their deletion, rollbacks, clones, flattens and deletes. One is under way at a time, so each read has one right answer.
Meanwhile the power of one, three, four or all hosts fails, at gaps from 1 ms to 30 s. One host may be cut off, paused, slow or late, so that writers wake in a branch that has ended. `check` and audits run throughout.
A third of the seeds fill the drives, and two in five keep snapshots in lists. At the end every disk and snapshot is compared, all are deleted, and no object or log may be left.

108 seeds were clean, as were over 90 of an earlier form without the absent host, the checks or the lists. CI runs three.
With `Rule::IgnoreHolds` it failed in the 2 seeds that were run. With `Rule::FreeUnknownBranches` it passed all 8, so it is weak on that narrow race, which has a script of its own.

| Suspicion | Test, in `branches` |
|---|---|
| A merge's records end a migration's source, or change the stamp that a saved guest is known by | `merging_ends_no_migration_and_outdates_no_saved_guest` |
| With the keepers full too, the shards can't branch, so a delete never makes room | `a_cluster_that_is_full_to_the_brim_can_still_be_emptied_after_many_power_cuts`, with 10 cuts, and once with 40 |

## Only read

| Suspicion | Why it seems to hold |
|---|---|
| A cached block is served across branches | A key has the object, and so its branch. An old object is read at a version, and is never written again |
| A Retain up to the last position frees what is needed | It is only for closed objects, of which a later inode can name only what this checkpoint's do. Freeing ahead of a checkpoint pins the tail's staged writes |
| A merge lands over a newer write | Nothing waits between the last look at the dirty map and the append. It is refused beside withheld writes, and after a rollback that no checkpoint has |
| A new session repeats a merge's lost records over a guest's | It repeats only those with a serial |
| A late listing of an old branch wins | It must name the branch that it replaces, and those are random |
| A fill shows an older block | A discarded block stands in for each hole that the newer one spans |

**One suspicion remains.** A flattened clone releases its parent again after each branch. The parent gives it a hold if it hasn't yet logged that this is done (`has_let_go` in `gateway/disk/branch.rs`).
Say that the release is applied just before the parent's search begins, and its answer is held up until the search has asked the clone. The clone then doesn't release again until its next branch or change of listing, and so long the parent frees nothing old.
No seed left anything behind, though each ends with a power cut, which would mend it. Asking again, where the clone needs no parent but has news, should close it.
That wasn't done: a clone that can make no checkpoint, as on full drives, would then keep its parent searching, which stops its sweeper too. Later, 80 schedules cut the power of six flattened clones, with 4 or 5% of messages held up for up to 1 or 6 s. In each the parent was freed once deleted.

## Not attacked

Of eras, only [the journal](eras.md) was read. No test here has format 9's data, a salvage, a drill or a real relay.
