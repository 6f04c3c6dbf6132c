# Bug 1754: a prune frees nothing once the backups' file system is full

Status: fixed.

## How it showed

An outside test of backups filled the file system. Each prune exited 3 and freed nothing.

## Cause

A pack was rewritten before any was deleted, and that failure ended the collection.

## Fix

The garbage is found first, then deleted, and packs are rewritten last. A rewrite that fails is tried again alone. Before that, a prune writes only empty files.

## Tests

`a_full_store_is_freed_though_a_pack_is_to_be_rewritten` in the backup crate. It uses the new interfaces, so it was not seen to fail. The script that first showed it no longer does. Each seed of the seeded test ends by emptying a store that has no room.
