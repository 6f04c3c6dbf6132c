# Bug 4378: a store without the key makes an encrypted backup restore with wrong bytes, or another disk's

Status: fixed.

## How it showed

An outside test of the operator's tools, by a model, put a proxy before a store, which answered one read of a record with another's `source`. Wednesday's backup then lacked Tuesday's writes. With a pack hidden too, one disk's `create` wrote its own blocks into another disk's finished backup. `create`, `verify` and `restore` all had the key, and all succeeded (E1, D27).

## Cause

Acting before judging. A record was read twice. The first reading said which snapshot it was a copy of, only the second was authenticated, and the two weren't compared. Nor was the record's disk, though the entries that lead to it aren't signed.

## Fix

A base is passed over unless its authenticated record is a copy of that very snapshot, has the depth that was read first, and with a key is of this disk. That is judged before any pack is sent.

## What can't be mended

A backup that was forged in this way is signed and whole, so `verify` passes it, and later ones may build on it. Only a `--full` backup is sure to be free of it.

## Tests

`no_backup_is_built_on_a_record_that_was_forged_for_one_reading` and `no_backup_is_built_on_another_disks_of_the_same_key`.

The fix's first tests were seen to fail without it.
