# Bug 4200: after a power cut, a block reads as an old version of itself, or as another disk's

Status: fixed.

## How it showed

An outside test of the data path, by a model, cut the power of real nodes while a guest kept rewriting a block that contained its own CRC-32C, as the first block of an ext4 does.
Within six cuts, in five runs of five, a block came back a thousand or two versions old. With a chosen tear that happened to a flushed block, and one disk read a block that only another had been given. Health was `ok`, and `check` passed.

## Cause

Since [the ring](../ring.md), a segment isn't blanked, so the sectors that a torn write didn't reach have the last lap's bytes. A start called a frame sound if its parts passed their CRC-32Cs, and looked at stamps only if one failed.
All blocks that contain their own CRC-32C have the same one. So a frame whose table had landed was applied with the last lap's body. A takeover takes a body from the first keeper that lists it, so that one even won over three good copies.

The model `laps` had taken it that a start knows a whole frame when it sees one. The store had met the same blocks long before, and has a second checksum for them.

## Fix

The models came first. In `laps` and `last_frames` every checksum now passes that can, and each fails without its new rule.

In the code, the only way to a segment's bytes is `Payload::get`, which gives out nothing that touches a sector without this lap's stamp. So the rule holds for tables too, and at a start, at each read, in rereads and in the cleaner, which would otherwise have given stale bytes a new stamp.
What follows is as before: in the last frame the last lap's stamp means unfinished, and any other a doubt. Anywhere else it is damage. No format changes.

A kill can cut a buffered write short between pages, which tears a frame with no power cut. On the simulated drive that gave wrong bodies too, and the same rule ends it. It wasn't tried on a real kernel.

## Where else a CRC tells things apart

All by reading, but for the two open bugs.

| Where | Verdict |
|---|---|
| Two sectors of one lap | Open: [bug 4201](4201-sector-misplaced-within-a-lap.md) |
| The store's overwrites, and short staged writes | Two CRCs tell ext4's blocks apart, but not ones that are made to match. Open: [bug 4202](4202-crafted-versions-share-both-checksums.md) |
| Format 11's blanked segments | What a torn write leaves is a pattern with the salt in it, which a guest can't know |
| Segments of formats 9 and 10 | They have neither stamps nor a pattern. A frame that was torn under 0.2.0 is still judged by its checksums, at the one start that converts it |
| The store's log pages and leaves | They have no guest's bytes, and their checksums take in the page's number or a random stamp |
| Promoting a staged block, and mending a keeper's body from another keeper | The CRC only confirms. The identity is the staged object's birth, or the record's position and author |
| NBD's spools | Each is a new file, whose bytes are written once |
| Manifests, heads, labels and the scrubber's round | They have no guest's bytes |

## Cost

A comparison of eight bytes for each sector that is read, in the loop that already copied it. That wasn't timed. Appends do nothing more.
A flipped bit in the stamp under a live record is now damage, where it used to be harmless.

## Tests

`wal`'s `stale_sectors` has a torn last frame, a sealed one, reads and rereads, the cleaner, a table, and random power cuts and kills. Each fails with the switch `IgnoreStamps`, which restores 0.4.0's rule.

The random tests had missed it, although their drives already kept any subset of a write's sectors. Their blocks all had different CRCs, and a plain seed writes too little to go round a keeper's files. Now:

- Every sector that a random seed's guest writes has the CRC-32C of zeros.
- `kelpie-sim --laps` goes round the files first, and then cuts in the middle of writes. Its guest writes sparse words that keep the CRC wherever a frame puts them, zeros, and copies of keepers' frames. `sabotage::ignore_stamps` requires that it catches the switch.
- The guests of `scripts/power-cuts` write the same kinds, and it has a trial `laps`.
- The kept folders `12/torn` have such frames, as 0.4.0 wrote them.

The outside test's script no longer shows it, in any of its three forms. All six trials of the changed `scripts/power-cuts` passed once, on a debug build. They weren't run without the fix.
