# Bug 2054: an archive whose disk is a failed download imports its other file

Status: fixed.

## How it showed

An outside test of the import's fixes packed an error page named `disk.qcow2` beside a `seed.iso`. The seed became the disk.

## Cause

[Bug 2051](2051-ordinary-archives-refused.md)'s fix passed over every text file.

## Fix

A file with a disk's suffix always counts as one.

## Tests

`whole_images::a_failed_download_in_an_archive_is_not_passed_over_for_another_file`, which wasn't run without the fix.
