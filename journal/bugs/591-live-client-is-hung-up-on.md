# Bug 591: in a migration, a running gateway hangs up on a live NBD client

Status: partly fixed.

Harm: error.

Known issue: **Running, saving and migrating VMs.** During a migration, if the other node keeps using the bytes of a stalled write from an NBD client on TCP, the gateway may hang up on that client after 10 s, or the write may time out. Give QEMU `reconnect-delay`, so that it repeats the write.

In full: if a migrating disk's NBD client is on TCP, and the other node keeps reading or writing the bytes that it writes while it gets no reply (in an outage, or with over four slow long writes at one node), the gateway hangs up on it after 10 s, or with `--outage fail` the write times out. So does such a write that takes over 25 s to arrive. No data is lost, and a QEMU with `reconnect-delay` repeats the write.

## How it showed

An attack on [bug 510](510-closed-write-in-a-migration.md)'s fix had `qemu-io` write 32 MiB over a link of 100 Mbit/s, while the other node read those bytes. A tester of the promises took a client's link down for 12 s, with a write waiting
to a block that the other node had read. Both connections were closed after 10 s, which broke S5.

## Cause

A doubted write waits for its client to acknowledge a byte, and only four can be sent ahead of a reply. A long write that arrived slowly used them all on its first pieces, and had none for the rest.
And any wait was ended after 10 s by closing the connection.

## Fix

The last two bytes are kept until the write has arrived whole, or there is no room to take in more of it (`nbd/src/witness.rs`). One challenge then serves for all its pieces.
A client that has been challenged is waited for like any other: until the write times out, or its host has been silent for 30 s.

## What is left, and why

One write can still need more challenges than there are bytes, if it loses the log after each. That takes a VM that writes at both nodes at once, and acknowledgments that are slower than the 2 s for which a hand-over waits.
NBD has nothing else that a server may send unasked. With `--outage fail` the write times out. With `--outage wait` it would hang for ever, and carrying it out unproven is bug 510, so the connection is closed.

## Cost

A dead client's host that sends no reset can stall the other node's reads of the same bytes for 25 s, or about 30 s with `--outage wait`, where it was 10 s. A read that began just before that write can then time out.
Such reads also wait while the rest of a slow write arrives.

## Tests

In `nbd/tests/nbd/doubts.rs`, these fail without the fix: `a_slow_write_succeeds_though_each_of_its_pieces_is_doubted` and `a_doubted_write_waits_for_a_client_that_is_out_of_reach_for_a_while`.
`a_write_that_is_doubted_five_times_succeeds` is expected to fail.

## Attack

A tester ran real processes at 6adc98b. Both original cases pass, and no data was lost or wrong. But **more is left than the known issue says**. In these three, the other node only reads, the log never moves, and the client is alive.
Each was repeated, and passes if other bytes are read.

- **Over four slow writes at one node, with no fault.** Eight `qemu-io` each wrote 32 MiB to a migrating disk of its own, over a shared 400 Mbit/s. Four were hung up on. With a scripted client, so were 8 of 12, one of five in one of two runs, and none of four.
  With `--outage fail`, two of six got `EIO`. By reading, only four connections can overdraw (`OVERDRAFTS_MAX`), and the rest are `Blocked`, and spend their challenges as before.
- **Small writes in an outage.** With `--outage wait`, three nodes of five were paused for 15 s. Six times, the destination asked for a block and the source then wrote it. The connection was closed after 11 s: each write took a challenge, and no reply came to renew them.
- **One very slow write.** With `--outage fail`, `qemu-io` got `EIO` for 32 MiB over 8 Mbit/s. Its early pieces time out while they wait for its last to arrive.

The first two break S5 and R10. All three take a destination that reads what the source is writing.

The cost is as stated for a dead host: 24.7 s and 29.8 s, and its write never landed. But with `--outage wait` it has no bound if the client is paused and its host answers. A read at the other node was still waiting after 70 s behind a client
whose receive buffer was full, and waited 47 s behind one that stopped for 45 s in the middle of a write. Both took 10 s before. TLS wasn't run.

Only read: the one existing test file that changed, `evidence.rs`, had a helper split, and is as strict as before. The swarm's `migrate` (c849cac) is stricter than when it always forced, but laxer than at 4121f45, where `ForcedOut` didn't exist.
After a VM's first detach, even one that failed, it accepts that refusal for any node, and doesn't check which nodes it names. Nor does it require the refusal after a forced detach. 60 seeds passed.
