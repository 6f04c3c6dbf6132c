# Bug 3540: a takeover across a cut first waits 3 s to look the disk's name up

Status: fixed.

## How it showed

`links::a_gateway_that_is_cut_off_from_most_keepers_cannot_keep_its_disk_by_relays` took 5.025 s in its ninth world, after other changes had shifted its schedule. That breaks S3. Of 160 such worlds, three more took over 4.7 s.

## Cause

The taker needed a shard of the catalog that the old gateway wrote too. Its calls to that writer timed out, and the shard's keepers, which still reached it, rightly left the log alone.
That went on until the taker had found a detour, after 3.1 s. Only then did the takeover begin, with 1.3 s for the writer to try its keepers and 0.6 s for it to reclaim the disk.

A caller already went by way of the keepers when they turned it away, but only if the writer was marked down.

## Fix

It now does so too for a shard's writer that has been silent for 1 s and has no detour yet, unless the cluster is congested (`log/owner.rs`). Those four worlds now take about 3.1 s at most, and the slowest of the 160 takes 4.3 s, as it did before.

Calls to a disk's writer still wait for the detour. The change was kept to shards so that it would alter few schedules.

## Tests

`links::a_disk_is_taken_over_in_time_although_its_name_is_beyond_the_cut_too` is that world, with the same limit. It was an expected failure while this fix was held back from a sweep that had begun.
