# A disk depends on few hosts

**Problem.** Every slot hashed to a partition by itself, so a disk of 100 GiB had data on all of 600 hosts. Disks of 8 MiB had hidden what follows from that:

- Any three hosts that share a partition share some of thousands of disks. If 12 hosts are destroyed at once, a tenth of all disks get a hole.
- Each checkpoint calls every holder that it touches, so an I/O's merges grew from 0.03 among 6 nodes to 0.27 among 200.
- A host had 1,300 partitions of 16 GB, so one heir of a lost host got four times the mean.

[`docs/objects.md`](../docs/internals/objects.md#where-a-disks-objects-are) has the rules. The first two tables are computed with the placement and the balancer that ship:

    cargo run --release -p kelpie-epoch --example disk_layout

## The designs

All three new ones give each 100 GiB 32 stripes.

| | |
|---|---|
| Scattered | The old layout. |
| Shared | Stripes hash into the 2^18 partitions that there were. This was the plan. |
| Apart | Each stripe is a partition of its own. |
| **Striped** | The same, and the 32 stripes of a span are placed together, as a Latin hypercube. |

600 hosts in 30 racks hold 40,000 disks of 20 GiB to 2 TiB, each 10 to 100% full, which is 21 TB a host. Losses are over 400 draws, and heirs over ten lost hosts, scaled to 20 TB. The mean heir gets 33 GB.

| | Partitions on a host | Fullest host: hashed; balanced | Unluckiest heir, GB: mean; worst | 12 destroyed: disks with a hole, mean; worst | Chance of any loss: 12 destroyed; 3 |
|---|--:|---|---|---|---|
| Scattered | 1,310 | +7.4%; +0.8% | 121; 137 | 4,392; 13,791 | 76%; 0.7% |
| Shared | 1,310 | +7.4%; +1.4% | 132; 170 | 12.2; 63 | 77%; 0.7% |
| Apart | 10,164 | +3.7%; +1.1% | 64; 70 | 12.5; 23 | 100%; 5.5% |
| **Striped** | 10,169 | +3.1%; +0.8% | 67; 74 | 12.5; 21 | 100%; 5.5% |

Six hosts are 70% full of disks of 100 GiB, in 40 draws. The last three columns are the busiest host's share of the bytes, for 200 disks: of 1 GiB written in order, and of a made-up boot that reads 30 runs of slots.

| | Fullest of six, as hashed: 1 disk | 4 | 16 | A stream, on 6 hosts | on 600 | A golden image, on 600 |
|---|--:|--:|--:|--:|--:|--:|
| Scattered | +0.9% | +0.6% | +0.4% | 18.1% | 0.76% | 1.50% |
| Shared | +22.3% | +12.4% | +5.7% | 20.7% | 2.34% | 3.23% |
| Apart | +21.4% | +12.7% | +5.1% | 20.7% | 2.37% | 3.27% |
| **Striped** | +13.4% | +5.9% | +3.4% | 18.6% | 1.04% | 2.36% |

What each step gains by itself:

- **Stripes** take the disks with a hole from 11% to 0.03%. They make repair and small clusters less even.
- **Partitions of their own** halve the unluckiest heir's share, and the imbalance that the balancer must mend. A partition then has one disk's objects, at most 800 slots of them.
- **The hypercube** takes a third to a half off a small cluster's imbalance, and puts a span's 96 copies on 96 hosts. It costs a multiplication for each node in a look-up, which wasn't timed.

**What it costs.** There are eight times as many replica sets. So three hosts that die together cost something 5.5% of the time, and not 0.7%. The bytes that are lost are the same on average, but they are a thirty-second of one disk's span, and not a little of thousands of disks. A stripe of the first span takes some inode pages with it, and two of them have the top of the inode.
Shared keeps the old chance, with five disks in each loss. It lost on repair, whose length is also the time in which a second and a third failure can join the first.

A golden image's busiest host sends 1.6 times what it did. If 2,000 clones on 600 gateways each read 300 MB, and each gateway caches that once, it sends 4 GB.

The old layout is still there for old disks, and `Bounds::scatters_new_disks` gives it to new ones. The other two are in the example.

## Wrong guess: the balancer would even small clusters out

It made them no better, and moved all of the data trying. It takes a node's excess for denser partitions, and shifts weights in proportion. But with 16 stripes on a host, new weights only swap some stripes for others at random.

| Six hosts | 1 disk: fullest after; plans; moved | 4 disks | 16 disks |
|---|---|---|---|
| As it was | +14.7%; 11.3; 108% | +5.4%; 9.9; 41% | +2.3%; 3.4; 8.4% |
| A tolerance of two stripes after two plans | +14.8%; 2.8; 26% | +5.5%; 3.2; 12% | +2.3%; 1.6; 3.4% |
| The same from the first plan | +12.0%; 1.2; 13% | +5.1%; 2.7; 11% | +2.3%; 1.6; 3.4% |
| An excess of two stripes is passed over | +11.7%; 3.5; 25% | +4.6%; 3.5; 12% | +2.2%; 1.7; 3.6% |
| Of three | +13.1%; 1.0; 10% | +5.4%; 1.3; 5.1% | +2.5%; 1.1; 2.0% |
| **Of five** | +13.0%; 0.7; 6.0% | +5.8%; 0.3; 1.2% | +2.7%; 0.7; 1.2% |

A wider tolerance would also blunt the fit for hosts of unequal size, which is exact. So only the measured excess is passed over, and not on a node that is 85% full. The surveyor takes a partition's size from its own.
It also counts its own partitions to judge whether the cluster is settled. That had assumed a partition for each object, and would have called a cluster settled with all of its stripes on the move.

## Ids

Every released id is a multiple of 256 plus a shard below 16, in formats 9, 10 and 11, and a random prefix is drawn as a multiple too. So bits 4 to 7 were free.

- **Each layout's ids are accounted for apart.** With one count for both, a shard that had forgotten an old disk would call it dead once it had issued the same count in the new layout.
- **A salvage stores only the old layout's ids as in doubt,** so 0.3.0 can still read the shard. The others' doubt is derived from that, and not from the epoch: the lost records may be the only ones that ever had a striped id.
- **The maker chooses,** by its own epoch, and the record says so. A shard's replay never looks at the format.
- **A log's homes ignore the layout.** At first they didn't, and seven of the first 600 scripted tests lost the arrangement that they were written for.

Inode objects are in the first span's partitions, whatever the disk's size. At first their stripe was their number modulo 32, which put all of a disk's lists of snapshots in one: their numbers end in a count.

A disk has at most 32 of the 56 sets of three among eight hosts, so some scripts no longer found a slot on the hosts that they meant to destroy. Those now use scattered disks, which have exactly the old placement. A third of the seeds make disks before an upgrade, and clone them after it.

These use scattered disks too. Each failed with striped ones at some point, and was run with them once more at the end:

| Tests | With striped disks | At the end |
|---|---|---|
| Three of `removals::`, on drives of 100 MiB | One host fills before the drain is asked for, and health is never `ok`. The disk's 24 slots are each in a partition of their own in either layout, so this is the luck of the hash. In two, the hosts have 56, 72, 86 and 74 MiB. In the third it is an accepted drain that fills one. All are [bug 3400](bugs/3400-few-stripes-fill-hosts-unevenly.md). | fail |
| `unread_copies::a_removal_does_not_count_on_a_last_copy…` | The disk is listed as losing last copies, where the test expects it to be unexamined. That is the true answer, and the same as after the reading, so the store must have found a last copy torn by then. A test of striped disks now allows either. | fails |
| `unread_copies::a_host_that_did_not_survive…` | The unforced removal was refused, as it later was with scattered disks ([bug 3541](bugs/3541-torn-overwrite-refuses-a-removal.md), which is fixed, and tested in both layouts). | passes |
| Two of `losses::`, on a large write | In one, the check named only the slot's older block, and not the write. Not traced. | pass |
| Three of `branches::`, on wear | In one, long reads took 1.22 times as long after the power cuts, and the limit is 1.2. | pass |

After 0.4.0, 24 scripts that use scattered disks were run once more with striped ones. Fifteen passed, among them those of `losses::`, which now run in both layouts, and the three on wear. None of the nine that failed shows a wrong answer:

| Tests | Why they fail with striped disks |
|---|---|
| Two of `replaced_blocks::`, and two of `salvage::early_returns::` | Their set-up finds no slot on the three hosts that it has chosen. |
| `branches::check_and_status_name_a_disk…` | `status` names no loss. It needs a slot on the same three hosts that `replaced_blocks::` finds none on, so nothing should be lost. That is by reading. |
| Two of `salvage::rejoining::` | They expect a second disk to be harmed too, and only the first is named. Probably it has no stripe on the three lost hosts, which wasn't checked. |
| `replaced_blocks::a_check_of_a_clone_names…` | The silent hosts have the inode's directory too. The check names that as lost, and never comes to the data. |
| `unread_copies::a_removal_does_not_count_on_a_last_copy…` | As in the table above: the answer is the true one, only sooner. |

**A loss for the smallest clusters.** Five hosts of 600 and 1,200 MiB, with one disk's 1,000 MiB, had ended within 5 points of each other, with under 300 MiB moved. Striped, they end between 61 and 89% full, with 455 MiB moved, though no write is refused. A stripe is a twentieth of a small host there.
That test now gives each object a partition of its own.

## Write-back

96 real nodes on four cores of a machine whose load was over 100. One gateway had 67 scattered disks of 100 GiB, and another 67 striped ones, in one cluster and one binary. Each in turn was offered 3,300 I/Os a second for 30 s.

| For an I/O, in three runs | Scattered | Striped |
|---|---|---|
| Merges | 0.206, 0.186, 0.222 | 0.167, 0.154, 0.185 |
| CPU less that at rest, µs | 248, 359, 297 | 245, 310, 346 |

Four of the six runs fell behind, so **the CPU says nothing,** and the merges only that they are a sixth fewer. At 96 nodes that is as it should be, since a span is still on nearly all of them. Counting the holders that each checkpoint touches gives 0.14 against 0.09 there,
0.25 against 0.11 among 200, and 0.49 against 0.13 among 600. **Missed:** 200 nodes weren't run, and an I/O still has several times the merges that it has among six.

**Only thought about:** having the disks that write under 1 MiB in 15 s check in together, as [trickles do](write-back-by-host.md). By arithmetic that halves the merges among 600, for about 20 µs. But 44 checkpoints would fall on one thread at once, and what that does to the p99 couldn't be measured.

**Found on the way.** The simulated power cut of 600 hosts, which had taken under four minutes, ran for over twenty. A profile had 94% of it in placement. Write-back asks for three nodes and one more for each that it is avoiding, which was hundreds, and picking that many was cubic.
Picking is now quadratic, and write-back asks for eight first. Both give the same answers. That wasn't enough: the test was stopped after nine minutes, with 74% still there.
The wrong guess was that those nodes were silent. They were refusing: a holder takes no write-back until an epoch lists its reboot, so each writer asked all 600 in turn, again and again. It now pauses after three rounds in which every node says to try again, and the test takes under five minutes.

## Deleting

A striped disk's last writer tells the first five nodes of each of its partitions. In the simulator that was at most 160 calls among 200 nodes, and no copy was left a second later.

An earlier home isn't told, and would have handed the dead disk to the new homes. So it audits a stripe's copies that a home lacks, before it offers them. **Only thought about:** having the homes pass the word on. That would be deleting on another copy's claim.

A rollback can make a disk smaller, and nothing records how large it has been. So such a disk's deletion still calls every node, as a scattered one's does.

## Repair

The unluckiest heir's 74 GB take five minutes at 250 MB/s, where scattered disks need 460. [A pace](recovery-pacing.md) can do the first, so temporary third copies weren't built. No repair of that size has been run.

A store of 5 million generated copies, in 6,250 partitions, in three runs (`measure DIR serve 5000000`):

| For all its partitions | |
|---|---|
| Their digests | 0.4 to 0.5 ms |
| Listing their copies | 1.1 to 1.3 s, and 61 MB |
| Looking those up, at the other node | at least 0.4 to 0.5 s |

So listing a partition whose digests differ is cheap: 0.2 ms and 10 KB. Digests of parts of one weren't built, since both nodes would still have to list it.

The fault was elsewhere. A batch listed its partitions *before* it compared them, and had room for five. So a restart would list everything, and make 12,500 calls in 1,250 rounds. Now the digests of 4,096 partitions go first, in one call to each peer, and only those that differ are listed.
After a salvage, and for a copy that is to be dropped, a digest isn't enough, and everything is listed as before.
