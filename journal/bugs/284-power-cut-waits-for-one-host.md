# Bug 284: after a power cut, one host that stays down stops disks until an operator acts

Status: open.

Harm: stop.

Known issue: **Power cuts.** Once three of a disk's keepers have rebooted, as in a power cut, the disk waits for every host that keeps its log or is meant to, which is up to ten. If a keeper has also lost its data directory, it waits for every host. Start the missing hosts, or run `kelpie cluster resume`. With `--trust-drives` a disk waits only if two of its keepers, or over a tenth of all hosts, are missing.

In full: after a power cut, or whenever fewer than three of a disk's keepers are running that haven't rebooted, the disk waits for every one of its keepers and homes, however large the cluster. If one of its keepers has also lost its folder, it waits for every host, even one that is `out`. Bring the hosts back, or run `kelpie cluster resume`, which removes nobody. With `--trust-drives`, only what lacks two keepers waits, unless over a tenth of the hosts are away. No data is lost.

## How it showed

`docs/promises.md` had these waits among its limits. But [S7](../../docs/promise-list.md) says that five hosts or more serve every disk with any two down, so they are a bug. They concern only a [weak takeover](../../docs/internals/log.md#takeover), that is, a log of which fewer than three keepers answer in the incarnations that were seated.

| It waits for | That breaks S7 when | Since |
|---|---|---|
| every keeper and home | one of those is down | before `6fbfada` |
| every member, if a keeper is lost or three are on copies | any host is down, though it never kept the log | bugs 1 and 241 |
| any three voters | never by itself. Three of five are up, and a cluster has fewer voters only for want of hosts that aren't `out` | bug 127 |

A keeper that reboots or is emptied is seated anew within seconds, if its log has a quorum. So outside a power cut it takes three keepers that reboot, are lost or fall silent in that time.

## Cause

Right data comes first, and both can't be kept. In each pair of histories below, the nodes that answer have the same bytes and hear the same messages, so they do the same. S7 requires them to serve in the first, and the answer is stale in the second, which has two losses at most.

**Keepers.** A log is on n0 to n4. In the first history the power fails at time T, and n2 stays down. In the second, the volumes of n0 and n1 are snapshotted at T, and a write is saved on n0, n1 and n2 alone. Then the power fails, the two volumes go back, and n2 is late.
A home stands to the move of a log as n2 does to that write, since it may have the only pointer that is left.

**Other members.** There are six hosts, a log is on n0 to n4, and x is the sixth. In the first history the power fails at T, n2 comes back empty, and x stays down. In the second, n0 and n1 are snapshotted at T, and n3 and n4 are switched off.
The log moves on to n0, n1, n2 and x. Then n2 is switched off and emptied, health returns to `ok` without it, and a write is saved on n0, n1 and x. Then the power fails, n0 and n1 go back, n0 to n4 are started, and x is late.
Only x has the write, and nothing in the keepers' answers names it. Placement can't say which member is x, since it passes over whoever was down, `out` or draining at the time.
[The model](../../crates/testing/model/src/pointers) finds such a history for sets of three, four and five without `LostSeatHearsAll`.

That proves that some member besides the keepers and homes must be heard, and not that each must be in every cluster: other nodes may have an epoch that rules some out.

## What was tried

Only by reasoning. A takeover could pass over a member that is `out`, if health has been `ok` since, because every log had left it by then. But the taker's epoch may be as old as the rollbacks, and that member may have returned since, and be the only one that answers for the newest roster.
That would widen what is left of [bug 127](127-keeper-restored-long-ago.md), and wouldn't help with a host that is merely down, so it wasn't built.

[`cluster resume`](../resuming.md) ends the wait on an operator's word that no running host was restored. The default is unchanged, so the bug stays open.

## Cost

The wait itself.

## Tests

In `old_sets::waits`, `a_disk_is_served_after_a_power_cut_with_one_keeper_down` and `a_disk_is_served_after_a_power_cut_with_one_keeper_emptied_and_a_bystander_down` are expected to fail. Both first check the advice, and that `cluster resume` ends the wait.
`a_host_that_never_kept_the_first_set_may_have_the_only_copy_of_a_write` plays the second history of other members.
`one_removal_ends_the_wait_for_a_keeper_and_for_a_node_that_is_out` follows it. The controls are `a_node_that_is_out_is_not_waited_for_if_no_keeper_is_lost` and `after_a_power_cut_a_disk_needs_its_keepers_and_any_three_voters`.

## Attack

A review checked both arguments. The first holds. The second had used three hosts, of which S7 says nothing, and had moved a set of three while one of it was silent, which can't happen. It now has six, and a test.
