# Bug 2080: `cluster restart` took a node for back while the node that it asked was still joining

Status: fixed.

## How it showed

A review of the code. With `--to`, the run succeeded with that host on the old release.

## Cause

A joining node's status lists no members, and the command looked for a listed node that was still away.

## Fix

Each node of the batch must be listed, up, and in a new life. It costs nothing.

## Tests

`a_restart_does_not_take_a_node_that_lists_no_members_to_be_back`, which failed before.
