# Bug 4380: `verify` succeeds though a backup's manifest is missing

Status: fixed.

## How it showed

An outside test of the operator's tools, by a model, removed one manifest. `verify` listed the other backups as whole, and exited 0.

## Cause

Unknown was taken for absent: it went only by the manifests that it found.

## Fix

It also looks at each increment that no listed manifest names. One that has succeeded and has no tombstone is reported, with the advice to prune, which puts the manifest back.

A prune's survey knows this too, but it fails at a record that can't be read, and may write to the store. `verify` must do neither.

## Cost

A listing, and up to five small requests for each increment that is pruned or unfinished and still stored.

## Tests

`verify_names_a_backup_whose_manifest_is_missing_and_a_prune_puts_that_back`.

The fix's first tests were seen to fail without it.
