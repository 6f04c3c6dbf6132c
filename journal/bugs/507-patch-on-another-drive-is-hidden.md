# Bug 507: on full hosts with several drives, reads fail with two hosts down

Status: fixed.

## How it showed

A tester of the core found it, on real processes. Five hosts with several drives each were filled by small writes, and two were paused. 8 of 120 reads of saved blocks then failed after 25 s. With one drive each, none did.

## Cause

A change that doesn't fit beside its object becomes a patch on another drive of the node, and counts as a copy. With no room the two aren't united. A reader's search saw only the node's best copy, which ends before the patch.

## Fix

The search asks for the coverage of each of a node's copies (`ListPieces`), and a node answers `Unwritten` from the copy that reaches furthest back from the version. The reader then goes [piece by piece](../../docs/internals/objects.md), as it does across nodes.

## Cost

Protocol: one more call.

## Tests

`full_schedules::pieces::a_block_is_read_from_pieces_on_two_full_drives_of_one_node` failed without the fix.

## Attack

A tester filled five real hosts, of three or four drives each, with small writes, and paused two at a time. In three runs, with 15 pairs, all 9,000 reads were right. `check` called nothing lost in two runs, and had not ended after 150 s in the third.
The runs weren't repeated without the fix, so it isn't known how many of those reads needed it. No existing test was changed.

By reading, `check` and a salvage's `LacksBlocks` still see only a node's best copy.
