# Bug 2026: a node that isn't root gives its relays its own rights

Status: open.

Harm: security.

Known issue: A node that isn't root, and has no `--relay-service`, runs relays as its own user, so a guest that broke into its relay could read the secret. Use the package's units.

## How it showed

The manual says so, and a review of the stated limits listed it.

## Cause

Only root can start a process as another user.

## Fix

None has been tried. The package's `--relay-service` avoids it.

## Tests

`a_node_that_is_not_root_keeps_its_own_rights_from_its_relays` is an expected failure. It shows only that a relay has its node's user ids.
