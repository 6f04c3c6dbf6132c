# A cluster that is short of CPU

## The problem

With 150 to 180 nodes on 8 cores, fa0616ac had the failure that Kelpie was built to avoid. After a power cut from which every host returned, 2,997 of 3,000 disks were still stopped two minutes later.
Adding 30 hosts got healthy nodes marked down over 50 times, each for "its drive has stalled" on a tmpfs, and `status` advised removing running hosts. The simulator saw none of it, since work took no time there.

`scripts/starve` has those scenarios. A node there has a twentieth of a core, and a call costs about 250 µs at its two ends together. So a node can make about 150 calls a second, and one try for each of its 17 disks takes that many.

## What was wrong, in the order found

Each row is one run of the power cut, with 180 nodes and 3,000 disks. The machine was compiling for other work throughout, so the cores that the nodes really got are given. Rows can be compared only roughly.

| Rules, each added to those above | Cores | Outcome |
|---|--:|---|
| none | 6.9 | none served after 59 s. One epoch, which 154 nodes refused since the voters didn't vouch for it in time |
| slack of 8 median round trips; queues for takeovers and adoptions; shared inquiries; the synced lane | 4.3 | 3 served after 71 s, and 621 after 127 s |
| slack that fades slowly; no wider searches or echoes in congestion; 60 s for a handshake | 7.4 | 1,217 served after 64 s |
| four times the slack for time limits; adoptions pause; 8 comparisons at once | 7.4 | 2,753 after 45 s, and 2,985 after 76 s |
| callers keep a busy owner; one search for clones for each node, and not each disk | 6.7 | half after 19 s, and all after **29 s**, for 195 CPU-s |

1. **Lateness made work.** That much was known from the counts of calls, and I expected slack alone to end it. A node then made about 7,000 calls in 70 s, where fa0616ac made 90,000 in 145 s, and still hardly a disk was served.
2. **Handshakes collapsed too,** below the layer that counts calls, and below what the simulator runs. In 52 s the nodes opened 96,611 connections, where a full mesh is 32,220. A handshake was given up after 5 s, mostly after the other end had paid for its signature.
   The kernel can tell whether a host is there, so the handshake now has keepalives and a long limit.
3. **The median says nothing of a hot node.** The scheduler gives each runnable thread an equal share, so a voter or a shard's owner gets no more CPU than any of its 180 callers. Its queue outgrew their limits while the median was under a second, and they all called again.
   No epoch was agreed for a minute. Hence the larger slack for limits than for pauses.
4. **Keepers raced the guests.** They adopted 485 logs whose gateways were merely queueing, and 726 logs moved home, and 594 back again.
5. **The last disks waited for the catalog,** whose owners were flooded by callers with deadlines of 3 s. Each that ran out forgot the owner, polled the keepers, and looked for a detour.

## Options

| For | Option | |
|---|---|---|
| knowing of congestion | the median round trip of calls that need no work | **chosen**. It sees every thread and queue on the way, and one bad node can't move it |
| | the lateness of the node's own event loop, as in Lifeguard | not tried. It misses the holder's thread and the socket workers, through which a call passes too |
| | a limit for each peer from its last round trip | tried for the voters, in the second and third rows. A peer whose calls all time out gives no sample, and agreement still stopped. Removed |
| limiting takeovers | 4 at once, always | not tried. Four logs that wait for a dead keeper would hold up all others, on an idle cluster |
| | 4 in congestion, and otherwise 256 | **chosen** |
| stalled drives | leave out looks that come late | not tried. A starved node would never notice a real stall |
| | an operation that the kernel holds across eight turns of both threads | **chosen** ([bug 781](bugs/781-paused-node-blamed-for-its-drive.md)) |

## In the simulator

`Machine::set_cpu_costs` gives a process one core, for which its tasks queue, and charges for each poll and each message sent. Heartbeats are exempt, as they have a thread. It is off by default, so that no other test's timing depends on it.
With 12 nodes that each have a thirtieth of a core, and 240 disks, the old rules failed a guest's read after the power cut. The new ones serve every disk (`short_of_cpu::`).
It models no handshakes, so it can't show the second fault.

## Adding hosts

In one run with all the rules, on about 6 cores, 30 hosts joined 150 in 12 epochs, where fa0616ac took 40 and 90. None was marked down, and none of 81,637 requests failed. The longest wait was 5.2 s, and health was `ok` 95 s after the last had started.

## After the data path was rebuilt

At 6fad4a4a a node has about 15 threads, and both scenarios failed again. Each row is one power cut of 180 nodes and 3,000 disks, with `taskset -c 24-31 nice -n -10`.
The nodes got 7.3 to 7.9 cores. The machine's other cores were overloaded, with a load average of up to 250, so small differences mean nothing.

| Each added to those above | Half served, s | 99% | All | Marked down | Calls a disk: ask | ping | compare |
|---|--:|--:|--:|--:|--:|--:|--:|
| 6fad4a4a | 70 | 73 | 73 | 1 | 118 | 16 | 24 |
| 200 guests to a process of the rig, and not 5,000 | 23 | 57 | 66 | 2 | 155 | 45 | 61 |
| holders' lateness allows for slack | 26 | 54 | 62 | 1 | 163 | 18 | 50 |
| comparisons after a start wait; link probes and the chair get a hot peer's slack | 29 | 61 | 68 | 1 | 165 | 22 | 24 |
| polls wait for the epoch that lists the reboots, before asking the voters | 27 | 50 | **60.5** | 0 | 126 | 21 | 13 |

No request failed. The node marked down was always the first voter, for "data doesn't get through". The rig also asks that node for `status` every 3 s.

1. **The rig was starved too.** Its one process competed with 600 runnable threads, and nodes hung up on 2,643 of its handshakes.
2. **Write-back ignored congestion.** It looked at each late holder every 3 ms, and pinged and probed it. While hosts joined, pings and probes were 62 of a node's 117 calls a second.
3. **The voters were a hot spot.** A weak takeover must hear three of them while the epoch doesn't list its keepers' reboots. So every poll asked them, and the first epoch took about 20 s. It took 7 s in the first row, where the guests were stalled.
   The wait is for 15 s at most, and changes no verdict.

The new rules act only on slack that eight peers bear out, so a small cluster goes round a frozen holder as soon as before.

**Wrong guess.** I took the voter's load for its drafting of epochs, which is quadratic in the members. The fourth row gained nothing. A profile then showed its keeper, holder and socket threads as busy as its main one.
Over all nodes the profile is flat: the kernel has 32%, and no function has 5%.

**Not explained:** the same scenario once took 29 s and 195 CPU-s, and now takes 447. That commit wasn't run again beside these.

**Adding hosts** at 6fad4a4a was stopped unfinished, after six minutes. The cores were saturated before any host joined, with a p99 of 1.8 s, and the starved rig took 160 s to start the 30. It wasn't run with the new rules.

## 600 nodes

One run with all the rules had 600 nodes and 19,000 disks, and about 29 of 32 cores. Half were served after 38.5 s, 99% after 84 s, and all after 139 s, for 4,016 CPU-s.
25 of 95,025 requests got an I/O error, two nodes were marked down, and no read was wrong. A disk cost 180 asks, 55 pings, 48 briefs, 47 comparisons and 45 questions about running calls.
That misses the goal: [bug 1060](bugs/1060-600-starved-nodes-are-slow-to-return.md).

Before the cut, beside the guests' first writes, `disk list` took 3.4, 1.3 and 1.1 s, and `status` 0.8 s. From a minute after it, three lists in a row failed after 25 s each.

## On a machine with no other work

These are all the runs at 50118369. Four ran at a time, each on its own 8 cores of the 32. Both the commit and the machine's load differ from the rows above, so the gain can't be put down to either.
No finished run had a failed request or a wrong read.

| `power-cut`, 180 nodes | Half served, s | 99% | All | Running nodes marked down | CPU-s |
|---|--:|--:|--:|--:|--:|
| all return | 16.8 | 26.7 | 34.1 | 0 | 268 |
| | 18.2 | 22.4 | 26.7 | 0 | 188 |
| | 15.2 | 34.6 | 37.3 | 0 | 288 |
| | 11.2 | 19.6 | 25.3 | 0 | 197 |
| (stopped for lack of time; 497 were waiting at 20 s) | | | | | |
| `--missing 4`, with `cluster resume` done at 63 s | 11.5 | 66.1 | **17 of 2,933 still stopped at 210 s** | 0 | 1,053 |
| the same, done at 68 s | 6.6 | 72.2 | 73.1 | 0 | 577 |
| `--missing 4 --trust-drives` | 16.3 | 32.5 | 42.9 | **1** | 337 |
| | 12.6 | 23.8 | 32.7 | 0 | 256 |

- **The 17 disks.** `status` said that three or more keepers "of some" were silent or lost, and named the four hosts and `cluster accept-loss`. `resume` needs three of five running. A gateway's disks share keepers, and each gateway had 16 or 17 disks, so that is probably right, but the 17 rosters weren't checked. The other 217 that had been waiting were served within 9 s of the command.
- **The node marked down** was the first voter again, for "data doesn't get through". It was up a second later ([bug 1060](bugs/1060-600-starved-nodes-are-slow-to-return.md)).
- **All four runs with `--missing` exit 1.** The rig fails any advice to give a host up, and `status` offers `member remove` for the missing hosts "if they are gone for good". The advice that the rig printed named no running host.

| `add-hosts`: `ok` after the last join, s | Epochs | p99 before, ms | p99 during | Longest wait | Marked down | CPU-s |
|--:|--:|--:|--:|--:|--:|--:|
| 16.0 | 10 | 206 | 976 | 3,024 | 0 | 460 |
| 11.6 | 9 | 215 | 1,025 | 2,050 | 0 | 410 |
| 14.0 | 9 | 214 | 810 | 2,110 | 0 | 376 |

| `flood`: "best" rate, a second | Offered for a minute | Answered | p50, ms | p99 | Marked down | `ok` after, s |
|--:|--:|--:|--:|--:|--:|--:|
| 450 | 899 | 893 | 1.2 | 71 | 0 | 0.1 |
| 545 | 1,090 | 1,085 | 1.5 | 23 | 0 | 0.1 |
| 1,016 | 2,033 | 2,030 | 2.0 | 517 | 0 | 0.1 |

**The floods exit 0, but don't test the goal.** The rig ends its search for the best rate at the first 8 s step that falls behind, which was the first or second after set-up. The cluster then kept up with twice that rate, so it wasn't overloaded. Why those steps were slow wasn't looked into.

## Hot spots

The tail of a power cut, and the voter that was marked down, were later repeated in the simulator: [bugs 2330](bugs/2330-busy-node-blamed-for-its-network.md) and [2332](bugs/2332-one-node-stays-swamped.md). A limit for each peer is now used after all, with a ping that outlasts failed calls to give the sample.
It applies from 12 members, so of the random seeds only those of `--fleet` use it.

The flood now takes longer steps, spreads its guests over processes, and is run again if the fleet keeps up.

One power cut was run with those rules: 135 nodes of a debug build and 2,250 disks, which got about 3.3 cores of a busy machine. No request failed and no node was marked down, but the last disk took 65.5 s, so it missed the goal.

## Not measured

- What each rule gains by itself. The rows above are cumulative, and most add several rules. The last also starts all hosts at the same moment: started in turn, the last came 10 s after the first, and were rightly marked down.
- A flood of twice what 150 nodes can really do.
- 600 nodes at 50118369, with `--missing` or `--trust-drives`, or with 40,000 disks.
