# The audit's earlier results

Each round was run once, by a model that wrote none of the code that it checked. The rounds up to `6bce5f9` counted a silent node as a loss, and so missed [a way to lose saved writes](silent-keepers.md).
[The audit's own page](audit.md#earlier-rounds) has still earlier ones, and [the promise checks](promise-checks.md) the later.

## The round with many drives

| Commit | Where | Passed | Requests | Faults | Longest stall | Wrong data |
|---|---|--:|--:|---|--:|---|
| `b74a4c4` | One busy machine: every scenario, and 14 of them twice more | **70 of 71** trials | 13,181,845 | 361 | 28.0 s | none |
| `b74a4c4` | Seven machines, with both I/O engines, several drives and reserved disks | 4 of 4 clusters | 2,960,423 | 11 power cuts, 5 of them of all seven; 2 partitions | 15.4 s | none |
| `4a11faa` | One busy machine: `moving`, `empty` and `casualties` | **9 of 12** trials | 3,250,956 | 72 | 19.0 s | none |
| `4a11faa` | Quiet machines: `moving` | 10 of 10 trials | 3,058,063 | 63 | 6.8 s | none |
| `4a11faa` | Seven machines, as above | 4 of 4 clusters | 1,132,765 | 2 power cuts of all seven | 2.8 s | none |

In three of the cuts of all seven, one host also came back empty, and another without a drive's contents or empty too.
Two of the failed trials broke `Takeover`, and two `Exclusive`. We put all four down to other tests that saturated the same machine; [the journal](audit.md#the-round-with-many-drives) has the evidence.
A probe by hand found that two emptied nodes never rejoined if their `--join` named only each other. That is fixed in `0e1a5e1`.

The cuts bite on the store that overwrites in place. At `b74a4c4`, after two cuts of all seven:

| Engine | `KELPIE_SABOTAGE` | Requests | Verdict |
|---|---|--:|---|
| io_uring under `scripts/no-direct-io` | `SkipStoreSync` | 117,740 | `Recovery`, 22 times |
| | `SkipLogSync` | 86,810 | `Recovery`, 20 times |
| | not set | 196,376 | passed |
| threads | `SkipStoreSync` | 143,448 | `Recovery`, 26 times |
| | `SkipLogSync` | 83,962 | `Recovery`, 22 times |

None returned wrong data. `SkipStoreSync` removes the store's syncs together, so this doesn't show that the lack of any one would be caught.

## On one machine

    scripts/audit --seed S
    kelpie-audit run --scenario eclipse --seeds 8 --seed S+1000
    kelpie-audit run --scenario desertion --seeds N --seed S+2000 --duration 45    # from 6137d64, with N of 36 and then 12

| Commit | S | Trials passed | Requests | Over vhost-user | Faults | Longest stall | Wrong data |
|---|--:|--:|--:|--:|--:|--:|---|
| `3d0779b` | 40000 | 78 of 78 | 42,479,851 | 19,648,276 | 1,071 | 26.6 s | none |
| `0e18636` | 50000 | 78 of 78 | 40,971,838 | 19,372,716 | 1,115 | 26.5 s | none |
| `212b4b2` | 60000 | **77 of 78** | 40,828,205 | 18,242,068 | 1,070 | **36.2 s** | none |
| `6137d64` | 70000 | 123 of 123 | 56,797,422 | 24,329,833 | 1,706 | 26.6 s | none |
| `6bce5f9` | 80000 | 99 of 99 | 46,777,652 | 20,801,144 | 1,310 | 26.4 s | none |

The failure was a `Stall`: a vhost-user guest reconnected to its restarted node during an outage, and its requests waited until that was over.
Every counter of a fast path was above zero in every round.

Probes by hand, which aren't in the repository, found bugs in every round before `6bce5f9`, all with deep queues. The journal has
[a dead client's writes](nbd-backlog.md), [long waits](queued-requests.md) and [a stall in write-back](large-writes.md#write-back-that-choked-itself), and the [known issues](../README.md#known-issues) say what is left.
Once, at `6137d64`, a node closed a live TLS connection that was caught in such a hang, and logged nothing. That wasn't explained, and hasn't recurred.

The auditor of `6bce5f9` listed 94 promises from these documents. With its probes it checked 61 fully, 26 in part and 7 not at all.

## Power cuts

Seven virtual machines with 3 cores each ran the nodes, and an eighth ran `record`. A cut killed a machine's programs without closing their connections, and discarded the unsynced
writes in its page cache. Six or eight clusters ran side by side, with both I/O engines, staging forced or not, polling on or off, and `--cache-size 16M`. Two had
further nodes on the recorder's machine, for vhost-user guests. A round was three runs, with 865 s of load in all.

| Commit | Clusters passed | Requests | Over vhost-user | Snapshots | Longest stall | Violations |
|---|--:|--:|--:|--:|--:|--:|
| `3d0779b` | 22 of 22 | 6,964,015 | 712,804 | 3,263 | 19.5 s | 0 |
| `0e18636` | 22 of 22 | 6,279,647 | 620,365 | 2,421 | 17.1 s | 0 |
| `212b4b2` | 22 of 22 | 6,597,635 | 557,674 | 2,974 | 19.8 s | 0 |
| `6137d64` | 22 of 22 | 5,746,291 | 640,826 | 2,151 | 18.0 s | 0 |
| `6bce5f9` | 22 of 22 | 6,541,588 | 699,454 | 2,921 | 17.7 s | 0 |

**Each round's faults,** in a new order: 38 power cuts, 25 of them of all seven machines; 9 partitions; 2 machines replaced by empty ones; 13 slow drives, pauses, signals, clock steps and
spells of lost packets; and 51 to 55 kills, stops and freezes of the vhost-user nodes.

**Builds with a sync removed are caught.** At `6bce5f9`, after three cuts of all seven:

| Engine | `KELPIE_SABOTAGE` | Requests | Verdict |
|---|---|--:|---|
| io_uring under `scripts/no-direct-io` | `SkipLogSync` | 9,899 | `Recovery`, 12 times |
| | `SkipStoreSync` | 59,316 | `Recovery`, 10 times |
| | not set | 120,872 | passed |
| threads | `SkipLogSync` | 10,177 | `Recovery`, 9 times |
| | `SkipStoreSync` | 38,930 | `Recovery`, 11 times |
| io_uring with direct I/O | `SkipLogSync` | 122,563 | passed, since these cuts keep direct writes |

No broken build returned wrong data: Kelpie noticed the loss and refused to serve. But with `SkipStoreSync`, one cluster's health stayed `ok` though `kelpie check` then found three objects lost.

**What this doesn't show.** These cuts never tear a 4 KiB block, and any fsync saves every create and rename, so a missing sync of a folder would pass. No physical drive lost
power, and nor did the vhost-user nodes.

## How the trials were made up, at 6fad4a4a

Every other node has three `--drive` folders (`--drives`), and every scrubber has a period of 30 s. When such a node is emptied or rolled back, half the time that befalls only one folder, which may be `--data`.
It still counts as the loss of that host. The scenario `drives` drains, removes and wipes a drive on every node at once, often with a crash of all in the middle. Then two holders have a drive removed by force, or swap drives.

Beside the busy disks are two `--drowsy-disks`, whose guests stay attached but fall idle for 6 to 12 s at a time. Most naps end
with a second attach, a rollback or a delete.

Most scenarios repeat one kind of fault. Those from `eclipse` to `drain` are about timing and order: a fault meets a deep queue, a takeover, a repair,
a command or a disk's waking. `shuffle` draws from the first sort, and `medley` from both.

Between two reports of `ok`, a trial empties, damages or rolls back at most two nodes. Silence is not counted. So `latecomers` kills every node, rolls one or two back
in place, and starts two others more than 30 s late; and `shuffle` loses two while up to three more are cut off. In `casualties` one or two hosts never return from a
power cut. In `failed-starts` two nodes fail to start 80 times, and every disk must then be served with a third dead.

Two scenarios aim at data that is away from its usual nodes. `moving` watches `disk locate` as a log starts to [follow its gateway](../docs/internals/log.md#where-a-log-lives), and then kills the gateway, or every node,
and empties or rolls back two of the keepers. `stand-ins` freezes a holder, so that writes are [staged on a stand-in](../docs/internals/objects.md#staged-writes), and then destroys the other two and kills the gateways.

Guests that aren't VMs ask for a new URL for each visit to a gateway. Between visits they try their old URLs again, and the disk's bare name.

Two more disks belong to VMs, and four in the modes `vhost` and `reserved`. Those reconnect by themselves. A scheduler migrates them, abandons migrations at any step, resumes sources after their destinations have written, and replaces VMs that
fail or go quiet. Replaced VMs keep trying for 20 s. In between, it tries all that a reservation forbids. `reservations` times its faults to meet those steps, and `stragglers`
drops one connection's packets for up to 35 s, while its VM closes it and tries again.

`desertion` stands apart. Four more guests each wait for their disk to stall, or for a few seconds, and then send all that the node will take: thousands of 4 KiB writes, dozens of 1 MiB, or
up to three of 32 MiB, with trims, zeroes and reads among them. Most then `close()` the socket, write and read the same blocks on another connection, old or new, and later read the whole disk.
The rest flood two to four connections at once and wait for every answer. Meanwhile the keepers, or a gateway, are paused for 0.2 to 5 s at a time.

A trial's **mode** steers its work onto one of Kelpie's fast paths. Each scenario has a usual mode, and the short pass uses them all.
In every mode but `plain`, VMs use vhost-user-blk, with one to four queues; in `reserved`, half of them do. Their relays keep their requests while their node
restarts, and they often leave by live migration.

| Mode | What it changes | What shows it in the report |
|---|---|---|
| `plain`, `vhost` | nothing but the VMs | `nbd_requests`, `vhost_requests`, `resumed_requests`, `migrations` |
| `staged` | writes of 16 KiB and more go straight to their holders | `kelpie_staged_bytes_total` |
| `deep` | 384 requests in flight | `deepest_queue` |
| `serial`, `unpolled` | one request after another, with polling on and off | |
| `hogs` | two saturating disks and four quiet ones, on two gateways | `kelpie_contended_steps_total` |
| `floods` | four more disks, with the guests of `desertion`, on two gateways | `desertions in a stall`, `live floods in a stall` |
| `clones` | every disk is a clone of one of two images, on two gateways | `kelpie_cache_hits_total` |
| `drowsy` | ten disks that fall idle, and then wake | `wakings`, `naps` |
| `chores` | resize, flatten, import, export, and writes to snapshots | the count of each command |
| `reserved` | four disks are reserved, two of them with `--outage wait` | `reserved_requests`, `long_waits`, `migrations finished`, `migrations abandoned` |
| `crowd` | 32 small disks, so that many sets of keepers are in use | |
| `residents` | eight guests that stay up to 14 s with a gateway, so that their logs follow it | `logs that followed a gateway` |
| `bulk` | a third of the requests are of 32 to 256 KiB | `kelpie_staged_bytes_total`, `kelpie_hedged_stagings_total` |
| `snapshots` | up to twelve snapshots of a disk, which come and go four times as fast | `snapshot delete` |
| `threads` | the other I/O engine | `nodes on threads`, `nodes on io_uring`, `nodes with direct I/O` |

Hedging is pressed by the scenario `limp`, and relays by `detour`. Reports sum every counter in the nodes' `/metrics`, those of hedges and
relayed calls included. Polling has no counter.

| Scenario | What happens |
|---|---|
| `upgrade` | All nodes go over to the release given by `--next`, half go back, and then the format is raised. Another fault follows each step. `scripts/next-release` runs it. |
| `new-secret` | The secret is changed in calm, with nodes dead, and with nodes paused. |
| `resizing` | Three hosts grow to four or five and shrink again, by drains and by removals of the dead, amid crashes. |
| `long-ago` | Two nodes are backed up, two others are replaced by new hosts, and the first two are restored while the new ones are late. |
| `returners` | A replaced folder starts on another machine while its successor is down. A node is removed while it is paused, wakes, and is later started again. Each must stop by itself, or `Fenced` is broken. |
| `old-voter` | A removed voter of three starts after a power cut, beside its two emptied peers, while the hosts that joined since are late. |
| `accept-loss` | Two hosts are lost, and nodes are killed ever later in the command, until it ends. No saved write may be lost. |
| `slow-repair` | With recovery limited or paused, two holders are emptied and the third is killed. Then recovery is resumed. |
| `sick-drives` | In a slow repair or drain, drives of the node with the last copies stall, fill and open late. |
| `slow-syncs` | One keeper's syncs take over a second, and with two others dead every disk must still open. |
| `failing-syncs` | Syncs fail on two nodes, and then every node's power is cut. |

The last three put each folder on a [`kelpie-powerfs`](../docs/internals/audit.md#power-cuts-on-one-machine). In all of them, when health is `ok` after a step, `kelpie check` runs beside the guests, and must find three good copies of everything.
A holder may fall behind meanwhile, so an object that is short of a copy fails the trial only if it still is when health is next `ok`.
