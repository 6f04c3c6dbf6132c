# An attack on resuming

A short reading of `cluster resume` and `--trust-drives` by a model that wrote none of the code, with five simulations. It found no lost write and no wrong answer.
It took about ten minutes, so that is weak evidence.

## Run

Each ran once in the simulator, on five hosts and one seed, and isn't among the committed tests. In each, n0 is the only running keeper of the last saved write, and has lost it.

| Suspicion | Outcome |
|---|---|
| With `--trust-drives`, a second reboot makes n0 forget that it is a copy | No stale read |
| The same, for a folder that was behind its marker | No stale read |
| The same, for a damaged log | No stale read |
| The same, for an emptied folder | No stale read |
| The word covers a rollback that only the keeper's marker shows | No stale read |

**Wrong guess.** The second and fifth were expected to fail, since `attestation.rs` heeds only the voter's marker, and keeps its refutation in the run directory.
But a keeper's file that is behind its marker counts as damaged, which changes every tenure, and that is stored in the file.

## Only read, and not run

- **A voter's refutation ends with the boot.** A rollback that only the marker showed is covered by `--trust-drives` after the next reboot. The voter seems to have nothing like the keeper's stored tenure. The word is false then.
- **Rot in a keeper's last frame is covered by a true word,** as it looks like a torn write. If the write's other two keepers are the missing hosts, a resume would undo it. The runbook says that a damaged folder isn't covered, without this exception.
- **`accept-loss --keep` needs every member to answer** (`forks.rs`, `history_of`), even one that is `out`. In a large fleet, some host would have to be removed first. That is a wait, and no loss.
- **`Logs::remains` counts unproven keepers as whole, with no word.** One that was rolled back unseen, beside two absent ones, can hide a committed clone from the search. That function went with bug 1380's fix: only a shard's owner now answers the search, and it has passed a takeover.
- **Pruning** (`backup/src/prune.rs`). If a backup is abandoned and collected, then writes its manifest and is killed, a name may be left with no record. Collections would then fail until it is removed. The writing side wasn't read.
- No fault was seen in `inode`'s comparison of two snapshots, in `epoch/src/adoption.rs`, or in the proof under [An epoch that fewer than three hosts have](../docs/internals/rollbacks.md#an-epoch-that-fewer-than-three-hosts-have).
  That proof shows only that the membership's records are the same in both histories. It doesn't rule out telling them apart by logs or stores.

## Not examined

A simulation of repeated power cuts with changing absentees gave no result: it failed on a mistake of its own, and the corrected one was never run.

Nor were these looked at: two partitions that are each given the word, moves under way, power cuts in mid-recovery, the code of `confirm-history`, the fault model's other new limits, the holders' part of a diff, and the making of increments.
