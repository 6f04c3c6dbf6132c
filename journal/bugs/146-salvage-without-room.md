# Bug 146: a disk that is salvaged with no room for its latest writes can't be read

Status: open.

Known issue: if fewer than three hosts have room for a disk's latest writes, `accept-loss` doesn't return, and the disk can't even be read until room is made. Nothing more is lost.

## How it showed

In a review of [bug 99](99-two-histories-on-surviving-holder.md)'s fix. Three hosts were left, one of them full, and the salvaged tail had 2 MiB of writes. `accept-loss` hadn't returned after two minutes, and the disk couldn't be read.
`status` named the full host. Once that had room, the salvage ended unasked, with every block.

## Cause

`Session::try_to_leap` repeats its checkpoint until that succeeds, before anybody gets the session. It gives up for what can't be read, but not for want of room.
By reading, that loop is older than bug 99's fix, and keeps the disk from being deleted too. Since that fix the checkpoint also frees nothing early, and sends staged writes again.

## What was tried

No fix yet. The session could be handed out read-only, as when its inode is lost. But it would end at once, since `write_back` ends such a session whenever the tail can be folded. It must wait for room as well.

## Cost

None.

## Tests

`salvage::full::a_disk_that_is_salvaged_with_no_room_for_its_tail_can_be_read` is expected to fail. Its control passes, and so does `a_salvage_with_no_room_for_its_tail_finishes_once_there_is_some`.
