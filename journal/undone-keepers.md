# An undone keeper counts for nothing

## The problem

A cluster goes back to Monday's backup, and saves new writes on Wednesday. One host then starts on its Tuesday folder. A takeover merges every answer, and Tuesday has the highest mark and generation, so it wins
([bug 700](bugs/700-later-files-after-a-restore.md)). Skipping positions after a restore hid that for disks, if the restore was noticed. It never helped the catalog's shards, and snapshots of volumes can't be noticed.
Eras refuse most later folders, but not those of the very epoch that was restored, and nodes serve before a new era begins. So the log needs a rule of its own.

## Two designs

**Branches in the log.** A takeover in which three keepers can't prove their memory has every seat store a random branch, and what a node holds of any other branch is ignored. [`docs/log.md`](../docs/internals/log.md#branches) has the rules.

**A registry.** A disk's catalog entry names its keepers and a term. A weak takeover draws a new term, hears the registered set, and ignores whatever is from below the registered term. Terms begin with the era, so they grow across a restore.

`crates/testing/model/src/histories` has both, under the same schedules, with sets of five among eight nodes and two lost folders. The branches' side runs `crates/cluster/log/src/ancestry.rs` itself.

| Scenario | Branches: states | Registry: states |
|---|--:|--:|
| A restore, with or without a power cut in the undone history | 591,954 | 605,558 |
| Later folders are seated again | 174,991 | 167,182 |
| Takeovers are interrupted; folders are later, older or empty | 495,425 | 334,329 |
| Backups made host by host | 360,742 | 480,114 |
| Moves before the backup and in the undone history | 445,294 | 502,647 |
| Moves in both histories | 1,593,237 | 1,674,765 |
| A drill, with no restore | 307,642 | not run |
| The first, with every quorum | 15,372,202 | not run |
| Moves and interruptions | 16,457,047 | not run |
| Moves, with any loss of any node | 22,452,142 | not run |

A figure means that no saved write was lost, no undone one was served, and a takeover that hears everybody could always go on, but for the two stops below. The branches' first seven take 10 s in `cargo test -p kelpie-model`.
The others are run by name, as in `cargo run --release -p kelpie-model --example deep -- registry_moves`.

| | Branches | Registry |
|---|---|---|
| Code in `crates/cluster/log`, without tests | 550 lines more, of 7,000, with the fix of bug 711 and the reading of format 9 | not built |
| Old logs | are the first branch | need the old takeover until each has registered |
| Further rounds in a recovery | one record, for the log's user | that, and two commits in the catalog |
| Disks of 40,200 that wait if one host of 600 misses a power cut (computed) | 670, as before | 335, or all if it is a voter, since a term needs the era's epoch |
| Depends on | nothing else | its shard, whose own log needs a registry in the epoch |

The model flatters the registry: it is an atomic register there, and its recovery is one step. Branches were built, since they are smaller, need no epoch, and treat a shard like any other log.
The registry's gain would be that homes need not be heard, and that dates, vacancies and the rules for dropping pointers could go.

## What each rule is for

Each counterexample is the model's, without that one rule.

| Rule | Without it |
|---|---|
| Branches | One later folder with a checkpoint undoes the first recovery |
| A branch is only proposed until every seat has it | The power fails when one keeper has stored it. The other four are off the branch, and the log stops |
| A keeper's first record shows that the branch has begun | A drill is cut short after two keepers have accepted its records. Their folders pass for the real branch, with a higher generation |
| An install empties a keeper of another branch | The later folder is seated again, and its mark wins the next takeover |
| A weak takeover hears the seats of the three highest rosters | The backup has three homes that had yet to retire. The undone history brought the log home to them, and the real one never told them of its branch. Two later folders complete that set |

## Wrong guesses

These were found by reasoning while the rules were drawn up. The model was written afterwards, confirmed those in the table above, and found nothing new.

- "Every keeper that is heard stores the branch" was meant to be the whole rule. It needs the proposal, and the three rosters.
- Taking an interrupted takeover's proposal up again looked tidy. But a backup of that moment lets both histories begin the same branch.
- Ordering branches by the epoch in which they began needs no ancestry. But a takeover would have to wait for an epoch, and one missing voter would stop every disk.
- Counting a keeper on another branch as lost would have had the takeover hear every member. It is only a rollback that can be seen, so it counts towards the two losses and adds no witness.
- Audits took the first keeper's mark that came, on the grounds that any committed checkpoint will do. An undone one would free live blocks. A keeper now gives its mark only once a writer has seated it in this incarnation.

Two were found by tests. Counting a folder that was back under a new id among those that may have forgotten a move kept bug 711's logs stopped. And once shards drew random prefixes,
nothing ever asked about a log whose id the catalog had forgotten, so health was never `ok` again. Such a disk is now listed as `recovered-*`, or set aside if too little of it is left.

## What it costs

No power cut by itself makes a disk wait for more hosts than before, except that one in the last step of a move waits for the old set too, as it would have a moment earlier. Beside a rollback, the same can go for the set that the homes last pointed to.

Three seats on an earlier branch now stop a log, where three rollbacks used to go unseen. Two cases in which nothing was lost look the same:

- Backups of which three were made before a power cut, and the others after it. That takes [`accept-loss --keep`](forks.md).
- The folders of a drill that never made an epoch, while fewer than three real keepers are trusted. Those hosts must be emptied or removed. The same goes for an undone history that had more than eight branches in one epoch.

## Not covered

The model has one writer at a time, no holes, no salvage, sets of five only, fixed homes, and no dropping of pointers. Unless a scenario says otherwise, a write goes to the lowest or the highest quorum.
It copies the keeper's and the takeover's steps, and calls only the ancestry. `crates/cluster/log/src/tests/undone.rs` runs the real ones: rivals, pointers, drills, and 40 interrupted takeovers in a row.
In a set of three, two later folders outnumber the real one. Such a set needs an epoch that lists its keepers' incarnations before it can branch, so that case is left to eras.
