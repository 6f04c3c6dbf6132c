# Bug 640: after a cancelled migration and a restart of the source's node, a VM that boots at the destination is held

Status: open.

Known issue: if a vhost-user guest reads during a migration that is cancelled in QEMU, and its node then restarts, a VM that later boots at that migration's destination is held and reported as `stranded_at`, even after an orderly shutdown. Kill that QEMU, and boot it after `kelpie disk attach --force`. To avoid it, detach the destination when you cancel a migration.

## How it showed

An attack on [bug 362](362-suspended-guest-lacks-pages.md)'s fix found it, and it is new with that fix. A real guest read while it migrated, the migration was cancelled, and its node was restarted cleanly. The guest was later paused, its QEMU ended, and the source detached without `--force`.
A VM that then booted at the destination was held, in two runs of two. Without the restart it booted. No data is lost or wrong.

## Cause

The read raises a doubt, and a cancellation doesn't end it. A hand-over does, if it is by the same run of the device or QEMU is copying the guest then. After the restart the run is another, and nothing is being copied (`front/device.rs`).

## What was tried

Nothing was built. The old bug was worse, so its fix stays. Two remedies were thought through:

- Letting any later hand-over end the doubt is unsafe. The log sees just the same if the migration ended while the node was away and the original was then resumed. The copy, which lacks pages, would be let run.
- The run that raised the doubt could withdraw it when QEMU stops logging pages while the rings still run. But a delayed withdrawal mustn't end the doubt of the next migration in that run, so the records would need numbers. And it must first be shown that QEMU never does that for a copy which it has finished.
  This looks possible. It wouldn't help if the node restarts before the cancellation.

## Tests

`a_vm_boots_at_the_destination_of_a_cancelled_migration_after_a_restart_of_the_sources_node` uses the test driver, and is expected to fail. `a_vm_boots_at_the_destination_of_a_cancelled_migration` is its control.
