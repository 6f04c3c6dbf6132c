# Bug 1990: a `vm-host` token can take, read and write a disk that is in use elsewhere

Status: fixed.

## How it showed

An attack on the tokens found it, and only the manual was changed.

## Cause

The policy checked only that a migration was to the token's own node.

## Fix

Such a token gets a part only by repeating a manager's `migrate`, or [from a source whose libvirt is sending it the domain](../arrivals-and-restores.md). For that it must show the run's id, which only the true destination has been told. A run that began under 0.2.0 has none, so any host could ask during the first moments of its migration.
It also can't attach a snapshot of a disk that is reserved only elsewhere. A program that migrated with a host's token and no libvirt now needs a manager's for the first step.

## Tests

`a_hosts_token_gets_a_disk_only_if_its_source_or_a_manager_agrees` fails without the fix. `a_vm_host_reserves_and_releases_only_at_its_own_node` now requires the refusal.
