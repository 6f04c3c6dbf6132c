# Bug 1963: after a power cut, a pruned backup is listed again, and is damaged

Status: fixed.

## How it showed

`kelpie-powerfs` got hard links, so that a directory of backups could be put on it. We had expected this from reading the library, and both runs with 0.2.0 showed it.

## Cause

`object_store` doesn't sync a deletion. So a manifest could return after its packs had been freed.

## Fix

The folder is synced after a manifest or a record is deleted.

## Tests

`scripts/backup-power-cuts`, which CI doesn't run. It passed 300 cuts, 160 of them within a command. Its first version cut every command short, so that no backup succeeded and it checked nothing; it now fails if so.
