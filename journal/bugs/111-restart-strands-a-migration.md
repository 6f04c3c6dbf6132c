# Bug 111: a node's restart at the end of a vhost-user migration leaves the guest stranded

Status: open.

Known issue: over vhost-user, a node can't yet be restarted at every step of a migration, as promised. If the source's node is away when the guest stops, the guest has to be resumed at the source, or booted again; its disk is unharmed.

## How it showed

A review of [bug 23](23-migration-repeats-a-write.md)'s fix against promise R9: either node may be restarted at any step. There are three moments at which it can't be.

| The node goes | The migration | What helps |
|---|---|---|
| at the source, and isn't back when the guest stops | is stranded | resuming the guest at the source |
| at the source, between the stop and the hand-over | is stranded | only booting it again, since the source's QEMU has met [bug 54](54-restart-during-a-reboot.md) |
| at the destination, while its QEMU waits | meets bug 54 | starting the migration again |

## Cause

QEMU 7.2 finishes a migration without its back end, and leaves behind the in-flight records and the log of written pages. The fix of bugs 23 to 25 refuses such a guest, where it used to be given wrong data.

## What was tried

Nothing that lets it run: the pages that it lacks are only in the source's QEMU. For a clean restart, the node could put off its exit while a guest's pages are being logged. That hasn't been tried.

The node's advice was to resume the guest at its source. With a delay put before the hand-over, a real guest's disk then hung. The advice now says to boot it again in that case.

## Cost

None.

## Tests

`a_migration_outlives_a_restart_of_the_sources_node_at_its_end` is expected to fail. Its control, `a_migration_outlives_a_restart_of_the_sources_node_before_its_end`, passes.
`a_migration_over_vhost_survives_a_crash_of_the_source_at_each_step` can meet the second case. It then checks the refusal and its report, boots the guest again, and checks every file. That path was run with the delay.
