# Bug 632: on full drives, a gateway's memory grows with each disk that it takes over

Status: partly fixed.

Harm: stop.

Known issue: **Full drives.** While drives are too full for write-back, a node takes up to 6 MiB beyond its `--cache-size` for each disk that moves to it: about 400 bytes for each waiting write. Make room before you move hundreds of busy VMs to one host.

## How it showed

A tester of the core found it, with no fault but full object drives. 22 disks each got 31 MiB of small writes through other nodes, and were then opened at one with `--cache-size 128M`.
It grew to 848 MiB, against a bound of 640. With room on the drives it stayed at 162 MiB.

## Cause

`Session::new` takes in a log's whole tail, whatever the gateway's budget has left, and only a checkpoint gives that back. Each move frees the old gateway's budget for more, so only the keepers' room bounds the sum.
By reading, the adoption of a dead gateway's logs does the same.

The bytes of inherited staged writes weren't counted at all. And up to 256 takeovers could each have a whole tail in memory at once.

## Fix

Refusing a takeover that doesn't fit would keep disks from being read or deleted, which is how room is made. So a tail that is larger than the disk's own writes could have made it is **shed** (`gateway/disk/shedding.rs`): its bytes stay with the keepers.
A read fetches the records that it needs, and so does the copying of a log to a new keeper. Each try at write-back borrows memory for the whole tail, out of 128 MiB for the node, and gives way if it takes long while others wait.

A shed write is `Op::Shed`, which can't be folded, and which reads take for absent. So it can't pass for zeros.

Takeovers of tails of over 512 KiB share another 128 MiB.

## What is left

Each record still has an entry in the gateway's tail, its dirty map and the log's writer. For writes of 4 KiB that is an eleventh of what they took before. Ending it would take an index that stays with the keepers, which wasn't built.

## Cost

A read of a shed block takes a call to a keeper, and fetches up to 256 KiB. While drives stay full, each shed disk fetches its tail about every 5 s, as far as the 128 MiB allow. An outside test measured 72 MB/s for that.
The first trim of a shed disk whose tail is at its limit waits for its turn at write-back, which took 14 s among 26 such disks, and by that rate would fail among 46. The first writes after room is made queue likewise, and so do many long takeovers at one node.

## Tests

In `regressions::full_takeovers`, `a_gateway_stays_within_its_cache_however_many_disks_come_to_it_while_the_drives_are_full` was an expected failure. Four new tests read, overwrite, trim and roll back a shed tail, and empty its keepers one by one.
`a_gateway_stays_within_its_cache_however_many_records_it_has_shed` is expected to fail.

On real processes the original case, with writes of 16 KiB, took 352 MiB, and 401 at its peak. When that node was killed, the two that adopted its logs stayed under 200 MiB. Every byte was right once there was room.

An outside test restarted a gateway with 20 tails of 50 MiB and a cache of 256M. It peaked at 1,119 MiB before takeovers shared a bound, and at 699 since, against the 768 that are allowed.
