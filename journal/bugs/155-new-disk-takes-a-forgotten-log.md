# Bug 155: a new disk can come with the data of one that the catalog has forgotten

Status: fixed.

## How it showed

From a lead. All the keepers of a shard of the catalog went back to snapshots of their volumes, which is beyond two losses and leaves no sign. The shard handed out an id again, whose disk still had its log.

## Cause

A keeper took the creation of a log like any other installation, and kept what it had. Refusing alone would have been worse, since the abandoned id's tombstone frees the other disk.

## Fix

A keeper that has any roster of a log, even as a pointer, refuses to create it (`log/src/keeper/acceptor.rs`). The maker then has the catalog put the id in doubt, as a salvage does, reports a loss, and goes on with the next id (`node/src/create.rs`).
The survey lists the old disk under a name that begins `recovered-`.

That needs one of the homes which know the log to answer as soon as the others do, and the maker to live until the catalog has its word.

## Cost

Protocol: a flag in an installation, and one more refusal. Format: one more kind of record in the catalog.

## Tests

`old_sets::a_new_disk_does_not_take_over_the_log_of_one_that_the_catalog_has_forgotten` reads both disks. It fails without the fix.

## Attack

A review ran the test without the keepers' refusal. The new disk read as zeros there, and the old one was never listed again. So that run shows a lost disk, and the wrong data was found only by reading.
