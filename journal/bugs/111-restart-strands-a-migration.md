# Bug 111: a node's restart at the end of a vhost-user migration leaves the guest stranded

Status: fixed.

There are no hand-overs. A migration waits for the requests that [the relay](../relay.md) has under way, and needs neither node otherwise.
Tests: `a_migration_over_vhost_survives_a_crash_of_each_node_at_each_step`, `a_migration_over_vhost_outlives_a_crash_of_the_destination_while_its_qemu_waits`, `a_migration_outlives_a_restart_of_the_sources_node_before_its_end_or_at_it`, and `scripts/migrations`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

A review of [bug 23](23-migration-repeats-a-write.md)'s fix against promise R9: either node may be restarted at any step.

## Cause

QEMU finishes a migration without its back end, and leaves behind the in-flight records and the log of written pages. The fix of bugs 23 to 25 refuses such a guest, where it used to be given wrong data.

## Fix

A node that is told to stop first serves on, for up to 10 s, while a guest's pages are being logged, its hand-over is being committed, or a new QEMU may be waiting for its guest (`vhost/moving.rs`). All its other guests are served meanwhile.
The fix of [bug 54](54-restart-during-a-reboot.md) lets a stranded guest always be resumed at its source.

## What is left

These follow a crash, or a stop in a migration that lasts longer than the wait.

| The node is away | The migration | What helps |
|---|---|---|
| at the source, when the guest stops or before its hand-over | is stranded, and reported | resuming the guest at the source |
| at the destination, at any time after its QEMU has started there | never ends, and is reported ([bug 25](25-migration-forgets-reads.md)) | detaching the destination, and resuming the guest at the source |

The first can't be served: the pages that the guest lacks are only in the source's QEMU. So this promise gives way to right data.

[Migrations under random faults](../migrations.md) has later counts. Before bug 25's tether, a Linux guest on ext4 was migrated 161 times under QEMU 7.2 and its load of synced files, with either node stopped or killed at a random moment, on four clusters. All 50 with a clean stop finished. Of the 111 with a kill, 31 finished,
43 finished once they had been paused and resumed as `disk show` advised, and 37 were reported as stranded and carried on at the source. None hung unreported. The newest files' sums were checked after each, and every file and `e2fsck` at the end.

## Cost

A clean stop takes up to 10 s longer during a migration, or while a QEMU's device is stopped.

## Tests

`the_sources_node_sees_a_migration_over_vhost_through_before_it_stops` and `the_destinations_node_...` fail without the fix. `a_migration_that_never_ends_does_not_keep_its_node_from_stopping` checks the bound.
`a_migration_outlives_a_restart_of_the_sources_node_at_its_end` is expected to fail. Its control, `a_migration_outlives_a_restart_of_the_sources_node_before_its_end`, passes.
`a_migration_over_vhost_outlives_a_crash_of_the_destination_while_its_qemu_waits` is expected to fail too.
`a_migration_over_vhost_survives_a_crash_of_the_source_at_each_step` can meet the first case. It then checks the refusal and its report, resumes the guest at the source, and checks every file.
`a_migration_outlives_a_crash_of_the_destinations_node_while_that_holds_the_guest` is expected to fail.

## Attack

A review found that the advice for the second case could fail ([bug 207](207-guest-lost-at-both-ends.md)). It ran the test of a crash at each step with hand-overs delayed by 3 s, which forces the first case, and that passed.
By reading, a hostile guest can make every stop of its node take the whole 10 s, and no more.
