# Bug 2026: a node that isn't root gave its relays its own rights

Status: fixed.

## How it showed

The manual said so, and a review of the stated limits listed it. A guest that broke into such a relay could have read the cluster's secret.

## Cause

Only root can start a process as another user, and a relay carried on as whatever it was. So did a root that had been denied the right to change, since `EPERM` and `EINVAL` were ignored for the sake of containers.

## Fix

A relay exits unless it ends up as QEMU's user, or as `nobody` for root's. The node's log then names `--relay-service`. One user may still run both the node and QEMU, as in a trial: that QEMU can read the secret by itself.

One root is left as it is: that of a user namespace which maps nothing else, and is an ordinary user outside. It has nobody to become, and QEMU is that same user. The audit runs so for an ordinary user.

## Tests

`a_node_that_is_not_root_keeps_its_own_rights_from_its_relays` and `a_root_that_cannot_change_its_user_starts_no_relay`. Each also takes the way out.
