# Bug 44: two full keepers and a dead gateway stop a disk, however much room the cluster has

Status: open.

Known issue: If the drives of two of a disk's five keepers are full and its gateway then dies, the disk can't be opened or deleted until space is freed on one of those two.

## How it showed

Among twelve hosts, something else filled two drives. A disk whose log they kept wrote 12 MiB, to its other three keepers, and then its gateway died. Ten minutes later it could be neither opened nor deleted.

## Cause

A takeover must commit the tail on three seats of the old set, even during a move. The full keepers refuse it beyond their reserve of 1 MiB, and only a finished takeover could trim it. Placement ignores fullness.

## What was tried

No fix yet. The old set's quorum must stay, so there are two ways: a writer moves its log off a keeper that has no room, or keepers reserve room for a whole tail. The first makes placement depend on
something that the epoch doesn't have, and with it `Roster::fits` and health. The second costs a tail's worth of space for every log.

## Cost

None so far.

## Tests

`full_keepers::a_disk_outlives_its_gateway_with_two_full_keepers_and_nine_hosts_that_have_room` is expected to fail, in the simulator. Its control, with one full keeper, passes.
