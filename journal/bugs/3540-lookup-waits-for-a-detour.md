# Bug 3540: a takeover across a cut first waits 3 s to look the disk's name up

Status: open.

Harm: stop.

Known issue: Taking a disk by name from a gateway whose links have just been cut can take a little over the promised 5 s, if that gateway also writes the disk's part of the catalog. Nothing fails.

## How it showed

`links::a_gateway_that_is_cut_off_from_most_keepers_cannot_keep_its_disk_by_relays` took 5.025 s in its ninth world, after other changes had shifted its schedule. That breaks S3. Of 160 such worlds, three more took over 4.7 s.

## Cause

The taker needed a shard of the catalog that the old gateway wrote too. Its calls to that writer timed out, and the shard's keepers, which still reached it, rightly left the log alone.
That went on until the taker had found a detour, after 3.1 s. Only then did the takeover begin, with 1.3 s for the writer to try its keepers and 0.6 s for it to reclaim the disk.

A caller goes by way of the keepers when they turn it away, but only if the writer is marked down.

## Why it stays

A fix was tried, and is the commit "Reach a shard's writer by way of its keepers when only the link is broken". It goes that way too for a shard's writer that has been silent for 1 s and has no detour yet, unless the cluster is congested.
Those four worlds then took 3.1 s, and the slowest of the 160 took 4.3 s, as it did before. It passed 100 seeds and the scripted tests of links.

It was reverted because it came after the release's last sweep had begun, and seems to alter many schedules: 26 of 60 seeds had other traces than in the sweep before, though a few other commits lay between. Apply it again before the next sweep.

## Tests

`links::a_disk_is_taken_over_in_time_although_its_name_is_beyond_the_cut_too` is that world, and is expected to fail, after it has checked the fence and the data. The other eleven keep their limit.
