# Bug 4338: a host that was back on 0.4.0 while a lost secret was replaced suspends the new tokens

Status: open.

Harm: error.

Known issue: If you replace a lost secret while a host has gone back to 0.4.0, upgrading that host again suspends every token. Remove `secret-id` from its data directory first, or run `kelpie token confirm` afterwards. No test repeats it.

## How it showed

An outside test of [the fix of bug 4333](4333-tokens-outlast-a-lost-secret.md), by a model, on real nodes.

## Cause

The host's note still names the lost secret, and its stored epoch has the tokens that were made since.

## What is left

No fix has been tried. The note could list the tokens that were seen under its secret, but would then miss one that was made just before the nodes stopped.
