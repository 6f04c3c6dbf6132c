# Bug 471: a removed node with `--rejoin` starts again without saving its cached writes

Status: fixed.

## How it showed

It was a lead from the review of [bug 141](141-sigterm-without-keepers.md), which a developer followed up on real processes. A node that ran with `--rejoin` answered a write from memory, was frozen, and was removed.
It woke, and its keepers did just after it had heard of that. In both of two runs it rejoined without a word of the write, and its VM then got only errors.

## Cause

The process replaced itself as soon as it heard of its removal. One without the flag first dismisses its guests, and tries for 10 s to save their writes. Its keepers still take them.

## Fix

It now stops in the same way, says so if writes were left unsaved, and only then starts again (`kelpie/src/node/mod.rs`). A SIGTERM meanwhile ends it for good. In three runs of the same case, the VM then read its write.

The 10 s stay, as do the 45 s of `kelpie down`. Each follows an operator's command to end that gateway, which is when P4 lets cached writes go. The log's `Unflushed` record keeps the loss from being hidden.

## Cost

Such a node rejoins later, by as long as its stop takes.

## Tests

`a_removed_node_tries_to_save_cached_writes_before_it_rejoins` fails without the fix. Its keepers stay frozen, since thawing them within the 10 s would depend on timing. So it checks the report of the loss, the rejoining and the VM's errors.

## Attack

A tester reran the case on seven real processes, with a cached write of 16 MiB, once in each way. With the keepers back after 1 s, the node rejoined and the write was read. With a SIGTERM meanwhile it exited 0, and the write was read after its next start.
With the keepers back after 14 s, it logged the loss and rejoined, and the VM's read failed. Nothing was found. The change to the tests' helper, which was only read, loosens nothing.
