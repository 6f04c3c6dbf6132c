# Bug 2026: a node that isn't root gives its relays its own rights

Status: open.

Harm: security.

Known issue: A node that isn't root, and has no `--relay-service`, runs relays as its own user, so a guest that broke into its relay could read the secret. Use the package's units. No test repeats it.

## How it showed

The manual says so, and a review of the stated limits listed it. It wasn't tried.

## Cause

Only root can start a process as another user.

## Fix

None has been tried. The package's `--relay-service` avoids it.

## Tests

None.
