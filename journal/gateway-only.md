# Gateway-only nodes

## The problem

Every node had to hold data. Under Proxmox, Kubernetes and OpenStack many hosts have no drives, and a VM needs a node on its own host. The nearest thing was a node that is drained for ever. But that one may be seated as a voter, is one of the hosts that a power cut waits for, makes health `degraded` when it dies, and is a loss when its folder is emptied.

The code went over the list of members in about 130 places. A node that stores nothing is dangerous in those that count: three of them could vouch for a drill, or pass for the survivors of a loss.

## The model

`model/src/roles.rs` was written before the code. It counts hosts and gateways, and calls the shipping rules for restarts, losses and eras. It has 230,946 states, and each of its five rules is needed:

| If gateways counted as | Then |
|---|---|
| hosts that were heard | 4 of 10 hosts that were given up restart unasked, beside 4 gateways |
| hosts that a restart lacks | 4 hosts wait for 1 gateway after a power cut |
| survivors of a loss | 4 of 5 hosts are given up, and restart unasked |
| vouchers | three gateways that followed a drill have the real cluster take its era on |
| deniers | three gateways on old folders outnumber the real era |

It checks the sums, and not that the code leaves gateways out of them. That rests on the choice below, and on the simulator.

## The choices

**Two lists.** `Epoch::members` still has only storage nodes, and gateways are in `Epoch::gateways`. So every existing sum, and every one that is written later, leaves them out unless it asks for `everybody()`. A role in one list would have needed a filter in each place, and a forgotten one would be a silent wrong count; that wasn't built. Look-ups by id or name find both, since calls need addresses. The few that fed a count use `storage_member`.

The places that do need everybody: blind deletes, the search for a migration's source, `top`, events, upgrades, changes of secret, yielding to another history, and `accept-loss`. The last is the least obvious. A salvage empties every node's cache and must know that every writer has heard of the loss, so a silent gateway has to be named, and is then barred.

**The role is a weight of zero.** `Member` and `Delta` must encode alike in formats 11 and 12, and a new field or amendment would have changed the bytes of clusters that have no gateway. A storage node's automatic weight is at least 1 from its first epoch, and its `--weight` too. The two lists are stored as one. The only change to the record of format 11 is a field that serde skips.

**Off the ring.** With gateways on the ring of heartbeats, a storage node's six neighbours would mostly be gateways. It must hear half of them to come up, so a power cut would have waited for gateways after all. A ring of their own would never notice that all of them had died. So the six storage nodes nearest to a gateway's id watch it, and its own reports are neither sent nor counted. At first nobody probed it, in the belief that lost large packets would cost only its own guests. That was wrong ([bug 3804](bugs/3804-a-gateway-only-node-is-never-marked-sick.md)), and its watchers now do.

**Health waits for a gateway that is up, and not for one that is down.** [Bug 6](bugs/06-stale-answer-in-write-back.md) needs every writer to have the epoch. A gateway that is down is treated as a storage node that is out has always been: it may be running unheard, and the holders compare after any merge from an older epoch. It is still asked, and if it answers from another epoch, health waits.

**Keepers.** A gateway borrows the five keepers of one storage node, which it picks by rendezvous hashing. Going round the ring from its own hash would favour the nodes after long gaps; that was reasoned, and not measured.

**It runs an idle keeper and holder.** Nothing is ever placed on them. Leaving them out would have put an `Option` into some forty uses, to save two sleeping threads and a few files.

**A folder's role is a file in it, for good.** Going by the stored epoch would have missed `--rejoin`, after which the epoch no longer lists the folder. A name keeps its role too, so a host that boots with an empty folder and a lost setting can't turn into a storage node on its root drive.

## Figures

[The manual](../docs/gateway-only.md#what-they-cost) has what a thousand cost the voters. Idle, that is their pings and probes: each storage node watches 60. With six storage nodes each would watch all 1,000, or 8,000 datagrams a second; that wasn't run.

A guest's write has no keeper on its own host, so all three copies cross the network. This is the p99 of a durable write in ms, through each kind of node, before and after one of its keepers is frozen:

| Seed | Gateway-only, before | after | Storage node, before | after |
|---|--:|--:|--:|--:|
| 1 | 22.3 | 25.2 | 15.2 | 12.1 |
| 2 | 14.8 | 8.9 | 7.1 | 7.4 |
| 3 | 6.1 | 7.9 | 9.3 | 7.4 |

These are rough. They come from `kelpie bench host --speed 0.25 --span 4M --duration 30s`, with seven nodes on tmpfs and loopback, on three shared cores of a busy machine. No run had an error or a wait over 100 ms.

They are from three pairs of runs in turn on three shared cores, at a load of 26 to 41. The gateway-only node was worse after the freeze in all three, by 13, 1.5 and 0.5 ms. Before the freeze the pairs differ by more than that in both directions, so the noise is larger than any difference. It wasn't measured on quiet cores, or across a real network.

The first 96 seeds of `--gateways` passed, and so did nine of ten scripted tests at their first run. The tenth gave three orders with no pause, through nodes that lacked the last one's epoch, which was the test's mistake.

## A miss

A cluster with no gateway was meant to keep every seed's schedule, and doesn't: the traces of plain seeds 0 to 11 all differ from those of the commit before. No message or stored byte was added. The likely cause is that each start now lists its folder once more, to look for the role, and the simulator draws a time for that. That wasn't confirmed, and it was found only after the change was in.
