# Bug 80: a snapshot or migration is refused while a reserved `writeback` disk's node is silent

Status: fixed.

## How it ended

[Every answered write is now saved](../no-writeback.md), and `writeback` has gone. So a silent node has nothing that a snapshot or a migration could miss, and neither is refused. The proof below assumed a write that only one node has.

`a_busy_vms_disk_can_be_snapshotted_and_migrated_while_its_node_is_silent` was the expected failure. `no_answered_write_is_missed_among_flushes_on_other_queues` no longer allows a refusal.

The rest of this page is from before that.

## How it showed

The node of a VM that was writing was killed. `snapshot create` was refused after 19 s, naming the node, although a reservation is meant to allow snapshots.

## Cause

The commands are refused while the log says that the node may have answered writes that only it has. The log also said so of a guest that had flushed everything, if that guest flushed more than twice a second, as a database does.

## Fix

Every flush is put on record (`gateway/disk/reserved/unflushed.rs`). So a guest whose last flush covers all its writes is never the reason for a refusal. That also fixes [bug 307](307-flushed-guest-gets-errors.md).

## What is left, and why

Say that A has answered a write W that no other node has, and falls silent. It may be dead, or only cut off, and nothing tells which (D20). A snapshot that succeeds now lacks W.

- If A returns and saves W, the snapshot lacks a write that was answered before its command began, and the disk was never in that state since. That breaks D7.
- If A returns and drops W, its guest either goes on over a lost write, which breaks R6, or gets only errors because of an unforced command, which breaks R7.
- If the snapshot's contents are left open until A is back, it can't be read or cloned meanwhile, which breaks R2 as the refusal does.

So for as long as a write can be answered that only one node has, R2 can't be kept beside those three, and right data comes first. A migration's destination would have to serve a disk without W, with the same choices.

The proof doesn't cover two things, and neither was built.

- **The usual case**, in which W has reached the keepers within milliseconds, and nobody can show that no later write was answered. A cached write could wait for its confirming round after its record is appended, and that round could tell the
  keepers its position. A takeover that heard a quorum of keepers which hadn't restarted, and recovered that position, would know that nothing is missing. That is a new rule for keepers, moves and takeovers, and needs the model first.
- **Not caching at all** keeps every promise, and is what `writethrough` does. Since [bug 33](33-replaced-gateway-answers-writes.md), `writeback` saves only the time of a sync.

[snapshots.md](../snapshots.md) has an earlier attempt, and why it was undone.

## Cost

The first write after each flush waits for the keepers' drives. Before, that was so at most twice a second. So a `writeback` guest that flushes after every write now waits for two syncs, where `writethrough` waits for one. That wasn't measured.

## Tests

`a_writeback_vm_that_keeps_flushing_can_be_snapshotted_and_migrated_while_its_node_is_silent` failed without the fix.

`a_busy_writeback_vms_disk_can_be_snapshotted_and_migrated_while_its_node_is_silent` is expected to fail, and has an idle control. The original case has unflushed writes, so it is among what is left.

## Attack

A review cut the node off at random moments while three queues wrote, trimmed and flushed, and then crashed it or took a snapshot elsewhere (`no_answered_write_is_missed_among_flushes_on_other_queues`). In 400 seeds, 155 were refused, and
245 succeeded with every answered write. Migrations, withheld writes and takeovers of half-sent records were only read: a mark follows the writes that it vouches for, and a takeover keeps a prefix.
With the keepers' drives full, 30,000 trims and flushes left the disk fit to be detached and deleted. But the marks did use up the bound on commands, which is [bug 370](370-flushes-hold-up-commands.md).
