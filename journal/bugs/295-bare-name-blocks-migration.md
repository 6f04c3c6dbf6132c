# Bug 295: a VM that has a disk by its bare name over vhost-user can't be migrated or saved

Status: fixed.

Bare names have gone, and every device that [the relay](../relay.md) serves can migrate.
Tests: `a_vhost_folder_is_refused_with_the_command_that_replaces_it`, `a_busy_guest_migrates_between_gateways`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

It is the price of the fix for [bug 25](25-migration-forgets-reads.md).

## Cause

If both nodes are away when a migration ends, QEMU runs the guest without pages that the source's node wrote, unless the destination has a tether. A bare name can't safely have one, so the node doesn't offer QEMU the logging that it needs to migrate.

## What was tried

Offering migration without a tether, which was bug 25, and [a tether for every QEMU](25-migration-forgets-reads.md#what-was-tried), which lost a paused VM to a clean restart of its node.

## Cost

The refusal itself.

## Tests

`a_bare_names_guest_migrates` is expected to fail. Its control, `a_busy_guest_migrates_between_gateways`, now has a reservation.
The test driver's migrations use a socket that offers them. The audit's client still stops a bare name's rings with logging on, which the node serves though it doesn't offer it.
