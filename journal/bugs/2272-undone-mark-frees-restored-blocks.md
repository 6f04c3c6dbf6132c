# Bug 2272: a host that is left out of a restore, and not rebooted, has restored blocks freed

Status: fixed.

## How it showed

In a test of [bug 1728](1728-later-folder-is-taken-up.md)'s fix. The log was rightly called forked, and the later host was emptied. The disk had lost blocks all the same.

## Cause

Audits free by any one keeper's checkpoint, if a writer has seated that keeper's present incarnation. A restore or a reboot ends an incarnation, but a node that is only stopped keeps it.
So while the log waited, that host's undone checkpoint proved the restored blocks dead.

## Fix

After each start, a keeper gives its checkpoint as proof only once a writer has called on it, or fewer than three of the log's seats have failed to answer as themselves. That is the test by which a takeover rules out a restore.

It costs five small calls for each idle log, once after each restart. No format changed. A node that ran throughout the restore was still believed, which is [bug 3522](3522-survivor-s-checkpoint-frees-restored-blocks.md).

## Tests

`left_out::the_checkpoint_of_a_host_that_has_not_rebooted_frees_no_restored_block`. Its case with snapshots of volumes failed without the fix, and the other wasn't run without it.
