# Bug 1600: after a resume, the absent hosts can count as losses

Status: open.

Harm: stop.

Known issue: **Power cuts.** After `cluster resume`, the absent hosts can be counted as lost, and disks then stop. That takes a host that turns up with a data directory from another history, such as a test restore's, or a further fault in the seconds after an interrupted resume or while the absent hosts return. Run `kelpie cluster accept-loss`, which previews what is at stake.

[Bug 1560](1560-a-loss-after-an-interrupted-resume.md) met the same stop in the simulator.

## How it showed

By reading the rule and [its model](../resuming.md). It breaks D20, by which a cut-off node is never counted as lost, and S13.

## Cause

A resume begins a branch that the absent keepers aren't on. They are usually taken for late, and not lost (`are_absentees_only_late` in `log/resume.rs`). There are two exceptions, and the model fails without either:

| They are losses | Or else |
|---|---|
| while the roster is provisional, unless its branch can be [retracted](1560-a-loss-after-an-interrupted-resume.md) | a write that only they still have is dropped |
| beside a rival branch | they and two strays complete an undone branch |

A branch isn't retracted unasked if a keeper that took part has gone back to its parent. The two that are left on it then have the bits of a drill's folders, whose records would cut the real tail short. Nor is it once a later takeover has vacated the absentees' seats. `--keep` [loses nothing](2401-keeping-an-unfinished-branch.md) in either case.

They also count if a second resume [cuts short the move](2407-returning-absentees-count-as-lost.md) that was seating them again. Only the model has shown that.

## Tests

`interrupted_resumes::a_rollback_after_a_resume_that_was_cut_short_needs_no_choice` is expected to fail, and first reads every write after `--keep`.
The model of histories allows the stop, and without either exception it loses a saved write (`AbsenteesAreLossesUntilStart`, `RivalsMakeAbsenteesLosses`). `resuming::keepers_that_were_absent_count_again_when_two_others_are` shows the usual case.
