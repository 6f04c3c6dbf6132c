# Bug 451: a store whose data is damaged forgets a staged copy that its last start had shown

Status: fixed.

## How it showed

The store's test with wrecked files found it, in seed 13, once [bug 390](390-rejoin-drops-a-clones-blocks.md)'s change to Retain had altered that seed's course. A start showed a staged copy, and after a power cut the next start didn't.

## Cause

By reading: a start verifies the blocks of the log's last commit if that is a staged write's, and cuts it off unless all are there. The commit before it may be a staged write's too, and is taken unread. Now that one was last.
If the store stopped before it had committed anything more, the next start verified it, and took damage to its blocks for a write that never landed.

## Fix

A start that leaves such a commit at the log's end follows it with an empty one (`seal` in `store/open.rs`).

## Cost

One more synced write at such a start.

## Tests

`faults::wrecked_files_never_give_a_wrong_answer` failed without the fix, and passes with it. It has no test of its own that is independent of that seed.

## Attack

A tester only read this fix. `seal` does nothing if the log has no room, so on a full drive the old behaviour may remain. That wasn't shown.
Nodes whose drives were mostly full were killed and started 49 times, under large and small writes, with no wrong read, but no block was damaged. No existing test was changed.

Another tester cut the power of two holders' drives just after sending a large write, nine times on real nodes, and started each twice. A block of the staged write before it was damaged on both, ahead of the first start or the second, in eight of the rounds. In three rounds the drives were full.
Every read was right. `check` named the damage in four rounds, and `--repair` mended it. It wasn't confirmed that a start sealed a commit.
