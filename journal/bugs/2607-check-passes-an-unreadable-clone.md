# Bug 2607: `check` finds nothing wrong with a clone whose read has just failed

Status: open.

Harm: report.

Known issue: In one simulated run, after a restore, `kelpie check` passed a clone whose read had just failed. The cause is unknown.

## How it showed

Only in the simulator, with `--restores` and seed 200,951, at fcc7c894. After a restore, two hosts got later files. A read of a clone then timed out, and `check` of that clone had no finding. The seed passes at d4c73244, whose schedule may differ.

## Cause

Not traced. The block may have been mended between the two, or `check` may miss a block that the clone inherits.

## Why it stays

Nothing was tried. It was found in the last sweep of seeds.

## Tests

`seeds::a_check_names_what_a_restore_has_left_unreadable` is expected to fail. It has only that seed, so a change of schedules may end it without a fix.
