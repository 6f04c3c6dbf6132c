# Bug 45: some 25 refused writes on full drives jam the keepers, for every disk

Status: fixed.

## How it showed

A guest filled three hosts, and kept trying. After ten minutes its reads failed, other disks couldn't be opened, and nothing could be deleted.

## Cause

Each refusal costs a takeover, which adds an author to the tail and then a note for every author so far. After about 23 the notes reached their limit, and the whole tail was written again, though the
check for room had counted it as free. That took the room which the cleaner needs.

## Fix

In `crates/cluster/log/src/keeper/kept.rs`, a note is dropped once later ones have replaced it, and half of the limit is kept for renewing notes. So the start of a tail, which has the bulk, is noted however many takeovers follow.
A record that must be written again is now counted by the check for room.

## Cost

After about 64 takeovers with no checkpoint, each writes the newer authors' records again. Those are small, since the drive is full.

## Tests

`full_keepers::reads_and_deletes_go_on_after_forty_refused_writes`, in the simulator, failed without the fix. It also passed once with 300 refusals, which is too slow to keep.
`no_number_of_takeovers_has_the_start_of_a_tail_written_again` in `crates/cluster/log` makes 512 takeovers.

## Attack

By reading only. A note is dropped only when no record has its author and generation, so a restart gives each record what it had. Nothing was found.
