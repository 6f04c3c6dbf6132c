# Hosts and their folders, tested from outside

A model that wrote none of the product tested [the anchor](anchor.md), [the rule of a tenth](rule-of-a-tenth.md) and the upgrade from 0.3.0, at `1000d8d0` and `19014d4b`. Its scripts aren't in the repository.

## How

Each host was a real process with two ext4 file systems on loop devices, one for its data and one for its anchor. A power cut shut both down without flushing their journals, and erased the run directory. A rollback put an image of one or both back. The devices were in memory, so nothing tore.

Guests wrote and read over NBD, against a model of what each block may hold, and every disk was read whole at the end. Fifty runs had about 329,000 answered writes and 82,000 checked reads beside those. Four to ten hosts shared four cores of an overloaded machine, so no time limit was judged. No fault was planted to test the checker, but it caught bug 3224.

## Finds

| Bug | What |
|---|---|
| [3224](bugs/3224-emptied-survivor-lets-ghosts-restart.md) | Hosts that were given up serve old data beside one emptied survivor. These were the only wrong reads. |
| [3220](bugs/3220-restore-leaves-former-hosts-out.md) | The runbook's restore left out hosts that had been removed or emptied since the backup. |
| [3221](bugs/3221-stray-brings-undone-disks-back.md) | After that restore, one later folder asks for a loss that brings undone disks back. |
| [3222](bugs/3222-start-without-an-anchor-accuses.md) | A start on a read-only system drive has a sound folder accused at the next boot. |
| [3223](bugs/3223-removal-refused-in-an-upgrade.md) | `member remove` is refused after a power cut in an upgrade. |

All but 3221 came from reading what a rule assumes, and none from random faults. The manual also said that a node which is converted on a false word stops. A voter raised the whole cluster to format 11 instead, in both trials.

## What held

| Trial | Outcome |
|---|---|
| 48 rounds of kills, stops and power cuts of one to five hosts, with up to three more in the middle of the start, each into either release | Nobody was accused, and no command was needed. |
| 20 rounds in which one or two hosts went back by volume, by anchor or whole, were emptied, or had their anchors lost or scrambled | No command was needed. |
| 24 rounds of pauses, cuts, copied folders, and copied or moved anchors, and rollbacks to volumes of 0.3.0, with a power cut during `cluster upgrade` | The same, and all 24 snapshots were exact. `check` ended with 16 leaked copies, which weren't followed up. |
| Three hosts lost only their anchors, six times | `accept-loss` found every write. |
| Three of five volumes went back, with and without a power cut of the rest | A bare `accept-loss` was refused. After `--keep`, what was lost gave errors, and `status` named those disks. |
| Three anchors hung, while a fourth host was killed and started | No write took over 0.06 s. `status` named them, and a restart with another `anchor` worked. |
| Anchors were deleted under running nodes | Health wasn't `ok`. |
| The system drive was full before the upgrade | With the default the node ran. With `anchor` set it refused to start, and said why. |
| Default anchors on VMs, with a power cut after each host's upgrade | `status` warned first. From the third voter on it took `confirm-voter`, and nothing once `anchor` was set. In clusters of four and of five, hosts were rebooted in turn with no command. |
| One or two of seven hosts, or one of ten, missed a power cut | `resume`, or one `member remove`, was enough. `status` among seven first advises `confirm-voter`, after which three of four disks still waited for the host. |
| Hosts that were given up booted alone: three or four of five, five of six, six of seven | They served nothing, and exited on meeting the survivors. In format 11, a loss of four of seven was refused. |
| 0.3.0 on format 10 under load, then `--convert` through six power cuts | Each refusal left the folder unchanged, and every write was there. |

## The repeat

At `8d30cf19`, which has the fix of bug 3222, six trials ran again: the three of random rounds, the hung anchors, the read-only drive and the lost anchors. They had about 77,000 writes, and no wrong read. Two reported a failure.

| Trial | Why |
|---|---|
| Rounds through the upgrade | Two hosts were accused in a round that hadn't touched them. One had been rolled back and the other's anchor moved in earlier rounds, and both had run 0.3.0 since. So the accusations were right, and the trial's rule was too simple. |
| Three lost anchors | The runbook's `accept-loss` was refused for two histories, since another keeper was ahead of the three. In two trials that brought this about with unanswered writes, `--keep` with both sides found every write, as `status` advises. The runbook now says so. |

## Verdicts

These are for `1000d8d0` and `19014d4b`.

| Verdict | Promises |
|---|---|
| Held | D1 to D3, D5, D8, D9, D12, D21, C12, and so P1, P3 and P4 as far as they were tried |
| Broken | D4 and D11, and so P2 and P5 (3224); D24 (3221); D29 (3222); S13 (3223); O13's warning (3222) |
| Checked in part | D7, S12, C8, O1, O6, O9, O10 |

## Not tried

Cuts of the network, torn or unreadable sectors, an anchor that can't be read, bare metal, extra drives that go back by themselves, more than ten hosts, `--destroyed`, `confirm-history`, `cluster restart`, reservations, vhost-user, and snapshots that race with writes.
