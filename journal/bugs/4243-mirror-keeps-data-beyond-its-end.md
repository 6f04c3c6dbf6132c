# Bug 4243: a mirror that shrinks keeps its data unbilled, and has it again once it grows

Status: fixed.

## How it showed

In an outside test of tokens' limits, by a model. A customer demotes its disk, announces a snapshot of 512 bytes, takes that, and promotes the disk. 32 MiB stayed stored for a bill of 512 bytes, and growing the disk gave them back in place of zeros.

## Cause

The record of a mirror's snapshot sets the size, on trust that the sender has zeroed what is cut off. `kelpie mirror` does. And a bill was capped at the disk's size, which was meant only for a last block that is partly used.

## Fix

Before such a snapshot, the disk's writer has its tail written back, looks for anything beyond the new end, and trims it by ordinary records. It also zeroes the rest of the last block. The snapshot is appended only if nothing has been written since a look that found nothing.
The cap now applies only to that last block, so a disk of 0.4.0 that hides more than its size is billed for it.

Only thought about:

| | Why not |
|---|---|
| The snapshot's record trims | Two releases would fold one log differently. |
| One trim of the whole end, appended with the snapshot | Every writer looks at each slot that a trim spans, without yielding, and that can be 16 million. |
| Refusing | It takes the same look, and would fail an honest sender beside a flatten. |

Two leads of the same kind were mended with it, from reading:

- A flatten goes by a checkpoint, and could map zeros beyond the end of a mirror that had shrunk since. Its step now ends if the disk has become smaller.
- A deleted disk's writer tells only the hosts of its stripes, and went by its last size. It now goes by its largest snapshot's too. The audits freed the rest before, only later, so this has no test.

## Cost

A transfer that shrinks a mirror waits for one checkpoint, so it can't end while the drives are too full for one. A sender that hasn't zeroed the end waits for one more for each 4 GiB that has data. The command may time out meanwhile, and its repeat goes on from there.
Data that a disk of 0.4.0 already has beyond its end is trimmed only when it next shrinks. It is that customer's own.

## Tests

`families::a_mirror_that_shrinks_keeps_nothing_beyond_its_end`. With the rule `TrustShrinkingSenders` broken it fails, and so do seeds of [`--families`](../families.md).
`a_flatten_beside_a_transfer_that_shrinks_a_mirror_maps_nothing_beyond_its_end` wasn't run without its fix.
