# Bug 2487: a node that is cut off goes on taking a revoked token

Status: open.

Harm: security.

Known issue: A node that is cut off from the others takes a revoked token until it hears from them again. After a revocation, stop any node that `status` shows as down.

## How it showed

[A comparison of the documents](../documents-and-promises.md). `token revoke` says that it ends a token for good.

## Cause

Each node checks tokens against its own epoch. One that is cut off hasn't the epoch that revokes it.

## Why it stays

It has the same bits as a node in an outage, when the dashboard and `status` are needed most. Refusing tokens whenever the voters are silent would need a timer, and would still leave that long. Waiting for every node would let one dead host hold up a revocation. Neither was tried.

## Tests

`tokens::a_revocation_holds_at_a_node_that_is_cut_off` is expected to fail.
