# Bug 4323: the trash hands a disk to a token with another prefix

Status: fixed.

## How it showed

Outside tests of backups and of upgrades, by models, each gave a customer the prefix `acme.`, and deleted the operator's disk `acme` into the trash, or with its snapshots kept. The customer listed it, read it and undeleted it as its own.

## Cause

`acme.deleted-529-25` begins with more prefixes than `acme` does. So do the drafts of imports and restores, and `recovered-ID-N` fell to a prefix such as `re`. A stem is also cut to 90 bytes, so a disk could leave a longer prefix of its own.

## Fix

A prefix is compared with the name that a made-up one came from (`node-api/made_up.rs`). That goes by the name's form alone, so the API's guard needs no look-up, and it holds for the disks that 0.4.0 has named. No prefix reaches a recovered disk, since nothing says whose it was.

Shards select a page by plain prefix, and may run 0.4.0. So the API leaves out what the token doesn't reach, and asks again until the page is full.

A new prefix may have 90 bytes at most. An older token with more is refused the trash and `--keep-snapshots`.

A character that no prefix may have would be simpler, but changes what the catalog's records fold to.

It costs the token `acme.` the names that have exactly such a form, as `acme.deleted-1-2` has. One case is left: if a draft whose own name is over 90 bytes is put in the trash by hand, the cut spoils the draft's suffix, and that then counts as part of its name.

## Tests

`a_made_up_name_is_reached_by_exactly_the_prefixes_that_reached_the_name_that_it_came_from`, and on real nodes `a_name_that_kelpie_makes_up_hands_no_disk_to_a_longer_prefix`.

The first test on real nodes was seen to fail against the program of 0.4.0.
