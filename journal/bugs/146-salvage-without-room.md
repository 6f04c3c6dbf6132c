# Bug 146: a disk that is salvaged with no room for its latest writes can't be read

Status: fixed.

## How it showed

In a review of [bug 99](99-two-histories-on-surviving-holder.md)'s fix. Three hosts were left, one of them full, and the salvaged tail had 2 MiB of writes. `accept-loss` hadn't returned after two minutes, and the disk couldn't be read.
`status` named the full host. Once that had room, the salvage ended unasked, with every block.

## Cause

`Session::try_to_leap` repeated its checkpoint until that succeeded, before anybody got the session. It gave up for what can't be read, but not for want of room.

## Fix

If the checkpoint finds no room, the session is handed out without leaping, as when its inode is lost. The disk can be read and commanded, and its writes wait. So `accept-loss` returns, and `status` names the full hosts.

The session's write-back keeps trying to store the tail, and commits nothing. Once that succeeds the session ends, and the next makes the checkpoint and leaps. It is not handed out if an earlier writer has committed that checkpoint already,
since no command may come between it and the leap.

## Cost

Speed: after a shortage, the tail is stored once more.

## Tests

In `salvage::full`, `a_disk_that_is_salvaged_with_no_room_for_its_tail_can_be_read` and `..._can_be_resized_or_deleted` failed without the fix. They also check that `accept-loss` returns, and that `status` names the host.
`a_salvage_with_no_room_for_its_tail_finishes_once_there_is_some` checks every block afterwards.

## Attack

A review read for objects that a failed try at the checkpoint stores, and that a later try would store with other contents, after commands. The fold goes record by record, and its positions depend only on the salvage, so it found none. Nothing more was run.
