# Bug 1148: a token with a prefix can't flatten its own disks

Status: open.

Known issue: `disk flatten` is refused for a token that has a `--prefix`. Such a token's `disk import` gives a whole disk, which stays a clone of its draft. Flatten it with a token that has no prefix.

## How it showed

On real nodes, such an import said that the flatten was still to be done, since the token is confined.

## Cause

Before each step, the command reads the cluster's status to see that there is room. The status names disks, so it is refused to that token.

## What is left

Skipping the check would let a flatten fill the drives. The node should make it instead.

## Tests

`an_import_by_a_token_with_a_prefix_is_flattened` is expected to fail.
