# A token for each part, and migrations that go one way

**The problem.** All parts of a reservation had one token. So a QEMU that had been cut off at A, and kept reconnecting, looked just like the destination of a later migration to A. The node guessed from how each client had left, from restarts, and from which node had changed its address.
Every rule that was added let one more order of events through: [bug 512](bugs/512-qemu-away-for-a-detach.md) and [bug 570](bugs/570-forced-out-host-renamed.md) overwrote saved data, and [bug 767](bugs/767-migrating-back-needs-force.md) asked for `--force` when nothing was wrong.
And both ends of a migration were served for as long as both were listed, so a source that was resumed could write over its destination.

## Options

Only the chosen ones were built.

| | Verdict |
|---|---|
| More evidence about old clients | Over TCP, a QEMU that was killed and one between two tries send the same bytes. |
| A token for each part | Chosen. It ends all three bugs by itself, and the guessing goes. A TCP client's URL must now change at a migration, as its host did already. |
| A path for each part | libvirt can't rewrite a domain at a cold start, so each boot would need a new definition. A socket keeps its path, and binds each process to its token. |
| End the source when the destination connects or reads | QEMU's destination does both long before it runs, and may be abandoned. |
| End the source only at `detach` | That leaves the resumed source. |
| End it at the destination's first write | Chosen. That is the first moment at which the source is behind its disk. |

**The write's own record ends the source.** A separate record before the write would be simpler to read. But a writer that is short of room takes records out and appends only the writes again, so every such path would have to make it again too.
The cost is that this one write counts as a command: the source is told that it has ended only once the write is committed. Otherwise a write that died with the destination would have stopped a healthy VM (`a_first_write_that_is_lost_does_not_end_the_source`).

**An ended part stays listed,** so that `detach` finishes a migration as before, and its socket's path isn't given away under a QEMU. If it is all that is left, a plain `attach` there makes a new reservation, since no VM can be using the old.

One-way migration also removed a case. A write that had half landed when its node lost the log used to fail its connection if the other node had written since. Now that has ended the part anyway.

## Relays' ids

The log keeps only a part's latest relay, so it can't tell a new one from an earlier one. The relay says which it is: it may ask to be named only until it has once been let in, and before that it has served nothing.
A list of all earlier ids would grow for ever, and a number handed out by the log would take a second exchange. A request carries the count of relays that its sender saw, so a late copy displaces nobody. The last id wouldn't do for that, since a relay that has never been let in can be named twice.

## Saved guests

The first plan was a version of the disk's data, which a relay would ask for when its guest stopped. That was dropped before it was built: a pause or a save would have needed the node, and so blocked QEMU in an outage.
Instead the relay picks a number beforehand, and its writes leave that on the disk. The number is in the log once for each change of it, and not in each write. That missed [bug 840](bugs/840-saved-guest-fits-a-restored-disk.md), so the log also counts those writes.

## The model

`crates/testing/model/src/reservations` drives the shipping `Meta` with an operator, and with QEMUs that try any node for ever. Who has been replaced is worked out from the commands and writes alone. It was written just after the code, and found nothing in it.

| Scenario | Bounds | States | Unsafe without |
|---|---|--:|---|
| `tokens` | 2 nodes, 4 commands after the first, 2 QEMUs | 49,608 | a token for each part; one way |
| `relays` | 1 command, 2 relays, requests that come late and twice | 1,262 | the latest relay; asking only until let in; the count |
| `resends` | 3 writes to one block, 2 broken connections | 102 | holding an overlapping write back; one connection at a node |

`resends` is abstract, and calls no shipping code. None has the evidence for a dead client's late write, nor the last writer; the simulator's scripts have those.

## Folder format 9

Keepers may hold different checkpoints of one log, so a conversion must give the same result from any of them. Otherwise an export could change at a takeover. So old records are replayed into the new state, and each rule for a checkpoint has its twin for a record.

- *Two parts.* Both QEMUs had the token, and nothing says which is right but the last write. That part keeps it. Ending the whole reservation would have been simpler, but would cost a VM its socket.
- *A part that was forced out.* fa0616ac refused that QEMU at a node that had moved, by the guessing that has gone. So the token is replaced, by one that follows from the reservation's ticket. Keeping it would have lost a guard.
- *A vhost-user save that may lack pages.* The hand-overs that judged it have gone, so its reservation is refused until `attach --force`. Old device records are still replayed for that one fact, because a snapshot stores it, and an object's bytes must follow from its id.

fa0616ac's own code made 5,000 random histories of 15 records, with a checkpoint after each. All gave the same parts, tokens and marks of loss from every checkpoint. 24 of them are kept, with eleven that were chosen (`crates/disk/inode/tests/inode/old_reservations.rs`).

## What it gains in the swarm

The swarm used to excuse a refusal for fear of an old QEMU after any fault. It now fails on any refusal of a VM but that of a source whose destination has issued a write, and on any read or write by a source once such a write has been answered. Half of its VMs connect as relays.
