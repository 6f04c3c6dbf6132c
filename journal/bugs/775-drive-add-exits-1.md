# Bug 775: `drive add` exits 1, although the drive stays listed and may be served later

Status: fixed.

## How it showed

A tester added a dead host's drive while three hosts were down. The command exited 1, which means that nothing has changed. The drive stayed listed, and was served unasked once two hosts were back.

## Cause

A drive that was out of use once it had been opened was reported as a plain failure, although the node had saved its list by then (`manage/drive.rs`).

## Fix

The command exits 3, and says that the drive stays listed. A folder that is refused before it is listed still gives 1.

## Cost

None.

## Tests

`a_drive_that_was_listed_but_is_not_in_use_does_not_exit_as_if_nothing_had_changed` checks only the kind of error. The tester's script, with real processes, now gets exit 3.

## Attack

A tester added the dead host's drive again with three hosts down, and got exit 3, also with `--json`. So did a read-only folder, one of 8 KiB and one with no free inodes, which had all exited 1 and stayed listed before the fix.
A path that was missing, a file, a folder that wasn't empty and another node's live drive exited 1, and left the list as it was. After the advised `drive remove`, the drive wasn't served when two hosts returned, or after a restart.
A failure while the list is being saved wasn't tried.
