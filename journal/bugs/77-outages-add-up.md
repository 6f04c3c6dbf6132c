# Bug 77: with under 2 GiB free for the spool, short outages add up and fail writes early

Status: partly fixed.

Harm: error.

Known issue: **Guests' requests.** If `--data` has under 2 GiB free, or a client has over 512 MiB queued, two outages in quick succession count as one, and a write can fail before it has waited 25 s. On a link of under 1 Gbit/s, one outage of 17 s is enough. Keep 2 GiB free, or use `--outage wait`.

In full: if a node's `--data` has under 2 GiB free, or an NBD queue is over 512 MiB, and an outage returns before that queue has been served, the two outages count together. A write can then fail before it or either outage has lasted 25 s. If such a queue comes over a link of under 1 Gbit/s, one outage of 17 s is enough.

## How it showed

On a drive of 1.5 GB, thousands of writes failed after 0 to 12.4 s, in the second of two short outages.

## Cause

Without a spool the node can't see when the rest of a deep queue was sent. `nbd/unseen.rs` assumes that it all came before the first outage, and so adds the outages up until it sees the queue's end. A client that replaces each answered request never showed it one.

## Fix

When such a queue begins to move again, replies wait until its end has been served, for up to 5 s. The client sends nothing in their place meanwhile, so the end shows, and the first outage is forgotten.

## What is left, and why

The outage may return before the end shows. Say that it lasts 15 s, lifts for a moment, and lasts 15 s more. One client queued 64 MiB at the start. Another queued 32 MiB then, and 32 MiB more at 20 s. The node has room for 16 MiB, so it can read
on only by throwing writes away, which fails them. Until it does, it gets the same bytes at the same times from both, whatever it sends. Before 30 s it must begin, for the first client's sake, and it can't tell where to stop: the 33rd MiB
is overdue for one, and mustn't fail for the other. So both promises can't be kept, and the limit of 30 s comes first.

The same goes for one outage on a slow link. If the rest of the queue takes 9 s to cross, the node must begin to throw it away by 21 s to answer the last write by 30 s ([bug 78](78-deep-queue-is-late.md)). Those writes fail, even if the disk is back at 22 s.

The proof needs a queue that the node has nowhere to put. The 2 GiB and the 512 MiB are choices, which keep room for the keeper's log and for other guests. So a queue that would fit in what is free can meet this too. Other bounds would only move the case.

## Cost

After a stall of a second or more, a queue that outgrew the spool has its replies held for at least 0.3 s and at most 5 s. None is held beyond 25 s from when the node stopped reading.

## Tests

`a_deep_queue_survives_short_outages_on_a_drive_too_full_to_spool` failed without the fix. In the original case no write fails.

`young_writes_behind_old_ones_survive_two_outages_on_a_drive_too_full_to_spool` is the second client above, and is expected to fail. Its control has a spool. `a_queue_too_deep_to_spool_survives_an_outage_of_22_seconds_on_a_slow_link` is expected to fail too, and has a control at 17 s.

## Attack

A review read the proof, and found no gap. It ran a slow disk behind such a queue, which is bug [246](246-slow-disk-is-refused.md).
