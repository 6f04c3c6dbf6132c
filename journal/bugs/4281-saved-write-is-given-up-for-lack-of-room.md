# Bug 4281: a write that a restore undid is given up with no fence, if there is no room to save it again

Status: fixed.

## How it showed

By reading, as a lead from the fix of [bug 4081](4081-failed-write-lands-after-a-snapshot.md). The model `failed_writes` then showed it, without `NeverWithholdSaved`. It hasn't been seen on real nodes.

1. A write is answered. The log then goes back to before it, while its gateway runs on.
2. The next session appends it again, and the keepers refuse that for lack of room.
3. The session after that withholds it. Nobody waits for it, so it is given up, and the attachment goes on.

## Cause

`DiskState::resume` ended an attachment that would withhold a committed write, but went by what the last session had committed. In step 3 that was nothing.

## Fix

It goes by the attachment's `saved_serial`, which outlasts sessions.

A tool then gets errors. A VM's connection makes a new attachment if its reservation stands, as it always has once its log has gone back, which is why a restore begins by stopping every VM.

## Tests

`an_attachment_ends_if_the_keepers_have_no_room_to_save_a_committed_write_again`, in `gateway/src/state/tests.rs`. It wasn't run without the fix.
