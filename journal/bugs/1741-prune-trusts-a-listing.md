# Bug 1741: a failed `stat` or an empty listing makes a prune destroy good backups

Status: fixed.

## How it showed

An outside test of backups failed one `stat`, hid two folders, and had a proxy answer two listings with a web page. Each time `prune` exited 0, and the only backup was gone.

## Cause

Data that no listed record or manifest claimed was garbage. `object_store` leaves out what it fails to look at, and takes a web page for an empty listing.

## Fix

A listing now only adds to what is looked at. Data is freed only if its increment has a tombstone, and its manifest and its children have then been asked for by name. For that, each increment writes `child-N` under its parent.
The listing of records must include `increments/mark`, which sorts last, or the prune fails. Directories are listed by our own code, which reports every error. [The decision](../pruning-on-proof.md) has the options.

It costs about three more small requests for each pruned ancestor, in each prune. Data with no record now needs `--unfinished`.
A store that says "not found" to a request for a file that it has is still believed. And children that 0.2.0 made are found only if one of three listings shows them.

## Tests

`no_listing_makes_a_prune_free_what_a_backup_needs` in the backup crate fails when children aren't asked for, and so does the seeded test. The script that first showed it no longer does.
