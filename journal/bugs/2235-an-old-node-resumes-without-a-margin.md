# Bug 2235: one node on 0.2.0 takes the margin out of a plain `cluster resume`

Status: fixed.

## How it showed

In an outside test of restarts. Of five hosts one ran 0.2.0. After a power cut two were late and one was rolled back. A plain `resume` went on with three, and every block read as of the backup.

## Cause

0.2.0 takes any three attested answers for a quorum, whichever release gives them.

## Fix

While any member last ran a release without the margin, a node says that it is attested only after `resume --yes`. A plain `resume` is refused, and names those members. So in the middle of an upgrade, going on without a host takes `--yes`, even with `--trust-drives`.

Three nodes that all run 0.2.0 still go on by that release's rule, on its own command or flag.

## Tests

The membership's `releases::no_word_counts_unwaived_beside_a_release_that_keeps_no_margin`, which was written after the fix. Its old node only claims the old format. The outside test, which runs a real 0.2.0, no longer shows the bug.
