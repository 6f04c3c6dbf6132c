# The anchor: a host remembers outside its folder

## The problem

Seven of the bugs that could lose data had one cause: a snapshot of a volume leaves no trace in the volume. They were [2](bugs/02-removed-voter-forks.md), [127](bugs/127-keeper-restored-long-ago.md), [130](bugs/130-removed-a-second-time.md), [136](bugs/136-five-voters-rolled-back-with-former-ones.md), [1728](bugs/1728-later-folder-is-taken-up.md), [2490](bugs/2490-resume-after-two-rollbacks.md) and [2801](bugs/2801-three-later-folders-complete-a-stranded-log.md).
Each had had a guard, and each had a proof that the rest looked just like a power cut. The proofs all assumed that the folder is all that a host has.

So the host now keeps a few files elsewhere: a copy of its membership record, a random stamp of each start, and a floor under its keeper's frames. [The fault model](../docs/internals/rollbacks.md#the-anchor) has the rules. They may accuse a folder, and never acquit one, so no quorum changed, and no message. That is why it works in format 11, beside 0.3.0.

## Options

| Option | Found by | Outcome |
|---|---|---|
| An anchor that proves memory, so that a power cut is only a crash | an earlier model | One image and two late hosts lose a saved write. |
| Counting starts, in place of random stamps | the model | A start that is cut short uses a number twice. It takes four starts to show. |
| Syncing the floor before each answer | [a trial](bugs/3000-hosts-that-go-back-whole.md#syncing-the-floor-before-each-answer) | It closes the last second. It made the median write three to five times slower, and a full system drive stopped writes. |
| Syncing it beside the frame | the model | A plain power cut accuses hosts. |
| Saving it on a fixed tick | built, and run on real nodes | A trial snapshotted an idle cluster, wrote and cut the power within one tick, and nobody was accused. Now the first frame after a quiet second moves the floor at once, at the same greatest rate. |
| Stamping before the keeper has read its files | built, and the model | If the anchor is lost and the volume goes back with no reboot, only the keeper's marker knows. A power cut just after the new anchor's first save then erased that. The stamp now comes last. |
| The stamp in a file's contents | reasoning | It needs room on a full drive, two copies, and a verdict for damage. A file's name needs none of those. |
| Filing everything under the node's id | the model | `--rejoin` sheds the floor. The stamp names the folder's first id. |
| Filing it under the path alone | reasoning | An empty folder on a bare mount point would overwrite the real one's anchor, and have that accused when it came back. |
| Accusing every stamped folder that has no anchor | reasoning | Following `status`'s advice to set `anchor`, and then losing power, would lose every log, and so would containers. Only an anchor that was evidence is missed so. Any other takes `confirm-voter`, as it would have anyway. |
| Counting a folder that has never had an anchor as a copy | reasoning | A power cut between installing the package and restarting would stop the cluster, with no warning beforehand. It would only guard against hosts that go back whole. |
| Having saves of the folder wait for the anchor | reasoning | A hung system drive would hide new eras from the data path. One task follows the folder, and only votes wait for it. |

`trust-drives` counts as `anchor` does. It says that the files never go back at all, and a host that has it was promised to need no command.

## The model

`crates/testing/model/src/anchors.rs` takes one host through three or four starts, with a kill, a power cut, a torn mark or a snapshot between any two steps. Its scenarios add a new id, a release without anchors, and anchors that go back or are lost. Each of its 15 rules has a counterexample when it is left out.
The six quick scenarios have 2.8 million states together, and the one with every fault has 12.9 million.

It has no other hosts, merges records as sets, and has no damage but tears. It was written before the code was compiled, and first run after. Its first counterexample was its own fault, a keeper's marker that it lacked. The second was real, and is in the table. The third was partly its own, but led to a real gap: a keeper that had found its files old pointed its marker at them, which would have proved the same files whole if they were put back again at once. The fourth was real too, and took the scenario with every fault: a start that was killed before it had judged its frames left a marker, which then excused a lost anchor.

## What it costs

| When | Writes and syncs |
|---|---|
| A guest's write | none |
| While the keeper writes frames | one synced write of 4 KiB a second at most, on the anchor's drive, and one message to the keeper's thread |
| An idle node | none |
| Each save of the membership record | one more synced write of that record. A vote waits for it, so a step of agreement has two syncs in a row where it had one |
| A start | two synced marks, the record and a birthmark, a renaming in the data folder, and a few syncs of the two folders |
| A clean stop | a renaming, and two synced marks |
| Room | 144 KiB in a cluster of five, as measured. The record's files take four times its size |

All but the room are counted from the code. The wait of a write wasn't timed.

In availability:

- Under a hypervisor or on one drive, a power cut takes `confirm-voter` until `anchor` is set.
- Restoring a cluster's folders without their anchors takes `accept-loss`, which ends reservations.
- A host whose system is reinstalled, or whose drives move to another machine, counts as one lost copy.
- A voter whose anchor's drive hangs can't vote, and a node can't start until that drive answers.

## On real nodes

Five to eight nodes, with volumes put back by copies that kept their birthmarks. Each ran once.

| Trial | Outcome |
|---|---|
| Bugs 136, 127 and 130 | The old hosts served nothing, and with the real ones the block read as saved. |
| Bug 2490 | `resume` was refused. With the missing host, the block read as saved. |
| Two of five go back, and all return | No command was needed. |
| Five are restored, and two had joined since | `confirm-voter` and `accept-loss` gave the backup. |
| Bug 1728 | No disk was served, and `status` named the host that was left out. With the floor on a fixed tick, the backup had been served unasked. |
| 0.3.0, and eight switches and restarts between it and this release, with and without reboots | Nobody was accused, and every write was there. |

## What it didn't end

- [Hosts that go back whole](bugs/3000-hosts-that-go-back-whole.md), and [an operator's false word](bugs/3001-an-operators-word-is-false.md).
- A node that runs on through a restore. We expected that dropping the forks' exception for a keeper that never stopped would end bug 1728. It keeps the undone writes out, but that node's write-back still overwrote restored blocks, until [holders fenced it](bugs/1728-later-folder-is-taken-up.md).
- Bugs 1000 and 703 now take hosts that go back whole: each has a test in which anchors that stayed end it. Bug 1202 has emptied folders and no rollback, and is as it was. Bug 2275's test restores whole hosts, and is as it was too. With anchors that stay, the restored hosts keep the later era, so by reasoning it can't arise.

Telling separate drives goes by `/proc/cpuinfo` and `/sys`. It was tested on a made-up tree, and on a virtual machine, and never on bare metal. It knows SATA, SAS and NVMe on PCI. Hardware RAID, NVMe's native multipath, btrfs, ZFS and every processor but x86 count as unknown, and so need `anchor`.
