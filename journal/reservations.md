# A disk belongs to its VM

Two parts of this design were later replaced: [lost writes](no-writeback.md), and [the one token](part-tokens.md) with its migrations that could go back and forth.

**The problem.** Outside testing of f926cf4 took a running VM's disk in six ways, all with a client that gave only the disk's name. We wrote a test for each, in `cluster/reservations.rs`,
and ran them against that commit with the bare name in place of the export. All six failed:

| Test | What f926cf4 did |
|---|---|
| The VM's node restarts | another node opened the disk |
| A replaced QEMU comes back while its successor's node restarts | it overwrote saved data |
| It sends again a write that was read as lost | that landed on a newer one |
| It comes back after the name has been reused | it wrote to a stranger's disk |
| A `writeback` client reconnects after a crash | its flush succeeded over a lost write |
| A closed connection's packets are held up | they landed on the next connection's write |

No rule about connections cures these, since the node can't know who is connecting. [The design](../docs/internals/reservations.md) gives the VM a secret, and keeps that in the disk's log.

## Migration: the log follows the writes

Only one design was built: the node that has a write takes the log, and the other forwards its reads. It sits on top of the old attachments. To hand over, a node just stops being a client,
and the ordinary move between gateways does the rest.

**Thought about only.**

- *Forward writes too,* and move the log at `detach`. A forwarded write that times out can still arrive, after the other node has taken the log and given it back. It would need a fence of its own.
- *Take the log for reads too.* Simpler, but a destination that only looks at the disk would stall the running VM, and empty its cache, at every read.

**A wrong first version.** A write whose attachment ended under it was simply made again, unless the other node had written meanwhile, when it failed. Writing the simulator's checks showed,
before any seed did, that this could reorder overlapping writes, and fail a VM for no good reason. Now the log records how far each part got, and waiting requests keep their order.

## Lost writes: on record before they can happen

The log must know that a dead gateway may have had cached writes. The first version wrote `Flushed` only after a quiet second, or when the client left. Its own test failed: a node was
killed just after a checkpoint, with nothing unsaved, and the VM got errors. So a guest's flush writes it too. But the next write must then wait for the keepers, so that was limited to two a second,
in bursts of sixteen. The limit was [bug 307](bugs/307-flushed-guest-gets-errors.md), and is gone.

*Thought about only:* marking the whole life of a connection. It costs nothing, but every crash of a node would then stop every `writeback` VM on it, even the idle ones.

A migration's source first appended `Flushed` just after the record of `migrate`. If it was cut off between the two, the destination took that for a loss. It took a slow link to show this in the simulator,
since otherwise the two records arrive together. `Flushed` now goes first.

Repeating `attach` doesn't clear the mark. A hook that starts a VM would like that, but a script that merely retried would then hide the loss from a QEMU that is still running.

## What the simulator found

Two seeds in five have a VM that reconnects, migrates and is replaced. In the first 1,600 runs:

- **A replaced VM read its successor's data** (1 seed). `attach --force` ends an attachment without ending the log's session, so a read that was retrying on bad drives went on, and showed later writes. A read now checks afterwards that it isn't fenced.
- **`detach` was refused just after QEMU had quit** (1 seed), while the node still had the disk in hand. It now waits up to 3 s more for that.
- Nine seeds failed a check of ours that a VM connects within 2 s. All had message loss, and the promise is 5 s, which the check now uses.

**It is poor at losing cached writes.** With the switch `HideLostWrites` on, none of 400 seeds noticed, because a cached write leaves for its keepers before it is answered. With a fault that cuts the node off
between two bursts and kills it, one of 600 does. A script catches that switch every time, and another catches `RepeatLandedWrite`.
