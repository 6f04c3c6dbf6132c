# Bug 4320: an `undelete` that is cut short can't be repeated, and the disk is then deleted

Status: fixed.

## How it showed

An outside test of backups, by a model, cut the connection of `disk undelete web1.deleted-4112-7` before its last request. It exited 3, and the repeat exited 1. The disk had its old name, was still in the trash, and went when its time was up.

## Cause

The command renames the disk and then undeletes it. The rename takes away the name that was given, and the repeat looked only by name.

## Fix

A made-up name has the disk's id, so the repeat finds it by that. The stem must match too, so a mistyped name finds nothing.

The test's own suggestion was to undelete first. That wasn't built: a name that is taken would then leave the disk changed, by a command that says it refused.

A disk that somebody has renamed within the trash has no id in its name. For that one, the command prints the line that finishes it before it changes anything.

## Tests

`an_undelete_by_the_name_in_the_trash_is_finished_by_its_repeat_wherever_it_was_cut`, on real nodes, cuts the command at every piece that it sends.

The first test on real nodes was seen to fail against the program of 0.4.0.
