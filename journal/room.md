# Setting room aside

Nine bugs on full drives had one shape: work was accepted without the room to finish it, and then stood in the way of what would have made room.
The rule is now that room is set aside before work is accepted, and only what frees room or opens a disk may use the last of it. [The manual](../docs/internals/log.md#full-keepers) has the result.

## Who tells a delete from a snapshot

A keeper doesn't know what its records mean, so any small record could use its whole reserve ([bug 612](bugs/612-creates-take-the-keepers-reserve.md)).

| Option | Verdict |
|---|---|
| The writer asks for room before each command | Not enough. It needs only a quorum's yes, and the two full keepers would still be sent the record. It also costs every command a round trip. |
| A field in each record | A new stored layout, and so no help until `cluster upgrade`. |
| The node gives its keeper a function from a record's head to its claim | Chosen. It works in any format, and runs only when the keeper is short. |

The first is kept as well, but only after a refusal, since each refusal costs a takeover and each takeover leaves a record.

The shares are eighths of the 1 MiB, chosen and not measured. Trims rank below opens because a guest can send them without end, and most free nothing on the keeper's drive.

## Growth is no room

The WAL counted on a quarter of the drive's free space ([bug 631](bugs/631-sudden-fill-spends-the-reserve.md)). Letting a surge borrow only the cleaner's reserve was considered. But without that the cleaner can't win back the padding of small puts, so the other reserve would soon be gone too. Puts now wait for the growth.

## Tails that don't fit in memory

| Option for [bug 632](bugs/632-inherited-tails-outgrow-the-cache.md) | Verdict |
|---|---|
| Refuse the takeover | The disk couldn't be read or deleted. |
| Spill to a file | The drives are full. |
| Give up other disks' sessions, and take them again on demand | Each read could cost a takeover of 64 MiB, and each of those a record. |
| Refuse writes as soon as write-back lacks room | A dead gateway's tails could still all come to one node. |
| Leave the bytes with the keepers | Chosen. |

## Tails that don't fit on a third keeper

In a full cluster each waiting write is on exactly three keepers, so one host's death stopped most of the disks that it had served ([bug 165](bugs/165-no-room-for-inherited-tail.md)).
The old guess was that appends would have to carry the commit point, in a new format. But a START already proves it, and on full keepers every abandonment leaves one. Receipts are STARTs too, so that 0.2.0 passes over them.

A takeover still prefers to evacuate, since a disk that merely trusts its receipts can't be written.

## What it didn't end

Connections still leave records ([166](bugs/166-too-many-opens-while-full.md)). A clone needs room for its snapshot ([523](bugs/523-clone-waits-for-room.md)), which the rule allows. Bugs 220, 230 and [2300](bugs/2300-trim-waits-for-a-withheld-write.md) turned out to be about order and seats, and not about who may use room.
