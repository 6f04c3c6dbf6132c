# Bug 1962: another program's file in a store fails `list`, `verify` and `prune`

Status: partly fixed.

Harm: error.

Known issue: In S3, another program's key with a control character, within a backup store's own folders, fails commands that list that folder. Delete the key that the error names.

## How it showed

A test of situations from other systems' users saw it.

## Cause

Any file in `backups/` was a damaged manifest, and the library fails a whole listing at a name that it can't represent.

## Fix

A file that can't be used is a damaged manifest only if some record has its name, or some record is damaged too. Directories are listed by our own code, which passes over other names. S3 is still listed by the library.

## Tests

`backups::stores::backups_in_a_shared_directory_are_private_and_other_programs_files_stop_nothing`. With 0.2.0's program it fails earlier, for bug 1753. `backups::s3::an_odd_key_among_the_backups_stops_nothing` is the expected failure.
