# Bug 1823: `disk show` says that a healthy VM "gets only errors"

Status: fixed.

## How it showed

An outside test of clients and connectors found it. A stale vhost-user VM was booted again over NBD, and `relay_fault` stayed.

## Cause

Only a new relay clears a part's fault.

## Fix

The fault isn't shown while the part's socket is NBD, or a client that is no relay is writing through it. The log is folded as before.

## Tests

`a_relays_fault_is_not_shown_for_a_vm_that_uses_nbd` fails without the fix. The script that first showed the bug no longer does.
