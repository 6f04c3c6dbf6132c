# Bug 4381: four bytes from a guest make an archive's import take another file as the disk

Status: fixed.

## How it showed

An outside test of clients, by a model, archived two raw disks, of which one began like an AppleDouble file. The import should have been refused, and made a disk of the other (C14). It read that a disk which begins with markup went the same way.

## Cause

A guest's bytes decided that a file was no disk.

## Fix

An AppleDouble file must also have a name that begins with `._`, and a note must be shorter than 68 KiB. A guest chooses neither.

## Cost

An archive that has a long HTML or XML file beside its disk, other than an OVF descriptor, is now refused.

## Tests

`a_guests_bytes_never_have_its_disk_in_an_archive_passed_over_for_another_file`.

The tests were seen to fail without the fix.
