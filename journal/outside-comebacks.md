# An outside check of how hosts come back

A model that wrote none of the code checked what had changed since `808a89dd` in restores, upgrades, the next step after a power cut, and removals. The checks are model-written.
It found bugs [3820](bugs/3820-risk-omits-given-up-hosts.md), [3821](bugs/3821-next-step-beside-a-restored-host.md) and [3822](bugs/3822-old-survivor-hides-the-fork.md), and [read the changed tests](changed-tests-0.4.0.md).

## How

Real nodes ran in network namespaces, with their folders on tmpfs: 0.3.0, and a build of about `bd0ae2c0`. Four runs were repeated on a later one, from `29f65cea` on, and passed.
Six or ten reserved disks each had an NBD client with eight requests in flight, of 4 to 128 KiB, which reconnected and sent again as QEMU does. Every request and answer was recorded, and every read was judged against the answered writes. In the end each disk was read in full through a host chosen at random.

The judge was given an old block and a blank one beside each final read, and refused them. It also caught a loss that was brought about on purpose, by `resume --yes` beside an unseen rollback.
A power cut was SIGKILL and the loss of the run directories, so no write was torn.

## Verdicts

| Promise | Runs | Verdict |
|---|---|---|
| A host that runs on through a restore costs the backup nothing (bugs 3520 to 3522, 3600 and 3601), with every host on 0.4.0 | 6 in format 12, and 4 in format 11, one of which was upgraded after the backup | Held, whether it was emptied or the backup was kept. No write was answered after the restore, and health returned. |
| The same, if that host runs 0.3.0 | 10 | **In part.** It erased nothing: the backup was whole after a power cut (3), or if the host was emptied (2). Otherwise it was bug 3822, whose fix showed [bug 3890](bugs/3890-old-survivor-costs-restored-blocks.md). |
| The same, if the restored hosts run 0.3.0 | 3, and 2 with every host on it | Not promised, and 4 lost blocks, as that release does. |
| C12: an upgrade host by host, with no error to a guest, and a way back | 5, each of 12 restarts, with 117,000 requests and 12 power cuts in all | Held. Restarts came with reboots, kills of another host and cut links. With anchors that are no evidence, a cut took `confirm-voter`, as `Next` said. |
| New features are refused until `cluster upgrade`, with a way out | Protection, the trash, groups, labels and clones of a disk, in each upgrade | Held. Protection and groups were tried again afterwards. |
| S13: one command after a power cut | 28, on 3 to 7 hosts, 3 of them with mixed releases | Held whenever hosts only stayed away, and three ran. Beside a restored host it is bug 3821. |
| The stated risk is true | Those, and 3 with hosts that were given up | **Broken, and mended:** bug 3820. A plain `resume` bore one unseen rollback in both runs, and `--yes` lost writes just as it says. |
| C8: no unforced removal loses data, beside torn copies (bug 3541) | 200 worlds in the simulator | Held. All 93 that went through read back. Of the 107 refusals, 106 lost a block when they were forced. The other, seed 180, wasn't traced. |

Those worlds have random writes, trims, snapshots and clones of deleted snapshots, a power cut around write-back, and lost pages on the homes that stay.

## Only read

The proof by reading asks only homes that stay, one at a time, at the pinned version and with checksums. It subtracts the log's writes only from the live disk, refuses staged objects and inode pages, and counts a group's pending snapshot. No flaw was found.

## Wrong guesses

- That an unforced removal of two hosts in four would lose writes beside an unseen rollback. All three tries were refused, one only because an object had no other copy.
- That bug 3821 lasts only for the first seconds. It showed after 40 s too.
- The first rollbacks were taken across a restart, which the epoch shows. An unseen one must be of the same process, and put back in place.

## Not checked

Torn copies on real processes, vhost-user guests, `cluster restart` itself, gateway-only nodes, and more than eight hosts. No survivor was paused across its restore.
