# Bug 1962: another program's file in a store fails `list`, `verify` and `prune`

Status: fixed.

## How it showed

A test of situations from other systems' users saw it.

## Cause

Any file in `backups/` was a damaged manifest, and the library fails a whole listing at a name that it can't represent.

## Fix

A file that can't be used is a damaged manifest only if some record has its name, or some record is damaged too. Directories are listed by our own code, which passes over other names. In S3, a page that the library fails is asked for again in halves, until the odd key is alone and can be skipped. That takes some tens of requests for each such key.

## Tests

`backups::stores::backups_in_a_shared_directory_are_private_and_other_programs_files_stop_nothing`. With 0.2.0's program it fails earlier, for bug 1753. `backups::s3::an_odd_key_among_the_backups_stops_nothing` was the expected failure, and now has odd keys between real ones. Its server is s3s-fs, and no other was tried.
