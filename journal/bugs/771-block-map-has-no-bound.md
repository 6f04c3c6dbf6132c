# Bug 771: an object's block map grows with its snapshots, and is loaded whole

Status: open.

Known issue: if a guest writes and trims the same 4 MiB between each of thousands of snapshots, the three nodes that hold it can exceed their memory limit, and work on it can hold up their stores. By reading, plain overwrites can too. Nothing is lost. Keep fewer snapshots of such a disk.

## How it showed

With [bug 770](770-retain-is-quadratic.md), before that was fixed: a tester's node reached 639 MiB at 4,427 snapshots, against a limit of 576. Plain overwrites weren't tried.
With that fix, the holders had about 320 MiB at 2,600 snapshots, and it was still growing with their number. The other nodes had under 70.

## Cause

A block has an entry of 40 bytes for each snapshot that sees another version of it, so one object can have 16 million. Retain, verify, clean and export load the whole map at once, outside the cache's budget, and Retain does so again inside the writer's batch.

## What was tried

Nothing was built. Each of those would have to go a leaf at a time, while the map changes under it. They rely on having a map of one instant, and a mistake in Retain frees data that a snapshot needs.

## Cost

None.

## Tests

`an_object_with_many_snapshots_is_retained_within_the_memory_of_the_store` is expected to fail. It counts what is allocated. Its control, with as many entries spread over many objects, stays within the limit.
