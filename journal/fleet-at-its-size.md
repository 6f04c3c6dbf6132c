# The fleet at its real size

## The question

Do 600 nodes with 40,000 sparse disks of 100 GiB carry 2 million I/Os a second, through a frozen machine, a destroyed one, a rack that is cut off and a power cut, with every read verified?

One machine can't say. That rate takes about 800 cores for the nodes alone, and on 32 cores only a few of them can have guests. So no run has had every holder called by every gateway at a real rate, or 40,000 busy logs beside a fault.
Ten machines go first. They try the script, and give the CPU by which the large cluster is sized.

**The answer is no, by 7% of the rate, and by far more in waits.** No read was wrong. [The manual](../docs/scale.md#on-separate-machines) has the set-up, and the waits before and after each fault.
The run became a test of something else: a fleet in which a changing tenth of the hosts is very slow. Kelpie bears that badly.

## Where the time goes

One run of bd0ae2c0 with the change of 29f65cea, on 250 machines of 8 cores. It is the full number of nodes and disks, but drives are tmpfs, slots have two blocks, and two or three nodes share a machine.

| | Limit | Half of the machines | 90% | The last | Why the last were last |
|---|--:|--:|--:|--:|---|
| **Setting up, s** | | | | | |
| Their nodes serve | | 6.9 | 7.5 | 12 | |
| Their disks are made and reserved | | 9.1 | 18 | 179 | a starved machine, whose commands timed out once the others had begun to fill |
| Their disks are filled | | 31 | 49 | 145 | not recorded; one that we looked at couldn't open its disks at first |
| **Five minutes at 2.02 million, ms** | | | | | |
| A machine's p99 of durable writes | 2 | 2,600 | 13,500 | 59,000 | slower machines: the worst three had 47 to 54% of their CPU withheld |
| … of its pings | 2 | 400 | 6,500 | 32,000 | the same, at either end |
| Its longest wait | | 12,400 | 39,400 | 153,000 | the same, and [uneven waits](bugs/3703-a-starved-gateway-fails-its-guests.md) |
| **The power cut, s from it** | | | | | |
| Every node has answered a guest | 15 | 17 | 18 | 90 | not traced |
| Every disk has been served | 15 | 29 | 41 | 109 | not traced; that act's worst three machines had 56 to 61% withheld |
| **Repair, s** | | | | | |
| Of the destroyed machine, under load | 16 | never | never | never | [waiting, it seems](bugs/3700-repair-falls-behind-among-slow-hosts.md) |
| Of all that was left, from the load's end | 2 | 90¹ | 121¹ | 258 | more work: they had been the most starved at the load's end |

¹ Of the copies, and not of the machines.

| In those five minutes | Measured | Limit |
|---|--:|--:|
| I/Os a second | 1,872,000 | the 2,015,000 offered to the machines that reported |
| Durable write: typical; slowest 1%, ms | 37; 5,900 | 2 |
| Read: the same | 36; 4,200 | 2 |
| A ping: the same | 29; 7,100 | 2 |
| **The machines' cores, %** | | |
| Computing | 52 | |
| Withheld by the hypervisor | 16 | |
| Idle | 32 | |
| Waiting for a drive | 0 | |
| **CPU for an I/O, µs**² | | |
| The nodes | 321 | 55 |
| … gateways and the node's own thread; holders; keepers; shared connections | 140; 83; 54; 37 | |
| … and those threads' waits for a core | 355 | |
| Sending: the tunnel and the kernel's workers | 233 | |
| The load generator | 44 | |
| Sent for an I/O: bytes; packets | 13,700; 2.5 | 7,000 |
| Calls for an I/O: appends; merges; reads; confirmations | 0.34; 0.19; 0.17; 0.16 | |

² By process, which adds up to a tenth more than the cores' own count.

| A request's wait in its gateway, on machines with so much withheld | Under 10% | 10 to 40% | More | All |
|---|--:|--:|--:|--:|
| Mean, ms | 49 | 125 | 1,058 | 148 |
| For keepers to commit, % | 75 | 76 | 71 | 74 |
| For keepers to confirm a read | 14 | 11 | 8 | 10 |
| For memory, and so for write-back | 4 | 5 | 14 | 9 |
| For holders to serve a read | 6 | 4 | 2 | 4 |

**The limits.** A request needs one round trip, which is 2 ms between idle machines. The CPU's is [that of `spread`](where-the-time-goes.md), which was counted on another machine. The bytes are two remote copies of each write, and one of each read.
The power cut's is when the operator typed `cluster resume`. A repair's is its bytes at the 100 MB a second that a machine was sending, after the 15 s of `--repair-after` for the destroyed one.

**Profiles** of four machines, for 10 s each, are flat. The top function is `placement::Table::rank` on holders' threads, with 1.4% of all samples. No other of Kelpie's has 0.5%.

### What it says

- **The typical write waits for the network,** and takes 1.3 pings. But a ping takes 15 times what it does when idle, since the tunnel competes for the same cores. Fewer packets and bytes would help here, and matter less on real hosts.
- **The fleet had CPU to spare, and its tail was made by a few machines.** 115 of them had 40% or more withheld at some time, and about 27 at any one. Those made 62% of the drops, and all the false downs. They weren't the same ones for long, so taking some out wouldn't have helped.
- **Their trouble didn't stay with them.** It reached [other hosts' writes](bugs/3702-slow-hosts-delay-other-gateways-writes.md), made [an epoch every 3.6 s](bugs/3701-a-slow-host-goes-down-and-up.md), and left [repair behind for good](bugs/3700-repair-falls-behind-among-slow-hosts.md). The last is the worst, since data went without its third copy throughout.
- **Nothing collapsed.** The rate rose from 1.82 to 1.92 million over the five minutes, and to 2.16 under overload. The earlier fleet [fell behind as a whole](bugs/1582-a-fleet-falls-behind.md). Guests now drop requests once they are 2 s behind, so the two aren't strictly alike.
- **The return from the power cut was quick.** Guests were served within 2 s of the resume, and 15 s after it the rate was 1.8 million, with no node marked down. But [status misled](bugs/3704-status-advises-removal-after-a-resume.md). 252 copies were reported damaged a minute later, and none by the end of the repair.
- **The cost of an I/O grows little with size.** It was 273 to 279 µs among 30 nodes, at a rate for each machine that was a third higher, and 321 among 600. Merges went from 0.06 to 0.19, where we had worked out 0.13.

## Before it

### On 32 cores

[The manual](../docs/scale.md#on-one-machine) has the cost of an I/O and the power cut. Among 200 nodes, the middle run's 414 µs were 170 in gateways, 119 in keepers, 90 in holders and 30 in shared connections.
Stripes took holders from 101 to 120 µs down to 78 to 102, and nothing else moved. So the target of 0.6 times needs the appends' own cost cut, which wasn't tried here.

| `scripts/starve`, once each, on eight cores | |
|---|---|
| `power-cut` | passed: all served after 33 s |
| `add-hosts` | passed: `ok` after 13 s |
| `busy-gateway` | [failed](bugs/3707-busy-gateway-misses-its-longest-wait.md), by 2 ms |
| `flood` | **no verdict.** We stopped it after 400 s. It was still raising the rate, though answers had fallen from 18,800 to 16,300 a second, since its guests' own lag was most of their wait |

### On ten machines

They had three nodes each, and took 28 core-hours. These are single runs of 20 s at each rate.

| Drives | Offered to a machine | Done | Durable write, ms: median | p99 | Ping: median | p99 |
|---|--:|--:|--:|--:|--:|--:|
| Its own 8 GiB, shared | 5,000 | 5,000 | 23 | 115 | 7.5 | 48 |
| | 10,100 | 9,300 | 51 | 2,840 | 12 | 89 |
| tmpfs | 5,000 | 5,000 | 10 | 97 | 5.6 | 58 |
| | 10,100 | 10,100 | 18 | 211 | 8.2 | 93 |
| | 15,100 | 14,900 | 55 | 1,140 | 18 | 163 |
| | 20,200 | 18,300 | 106 | 4,380 | 28 | 230 |

- **The machines' drives wouldn't do.** Logs and the store's slack took them from 62% full to about 90% in 80 s. Nodes that share a file system see its fullness swing, so the balancer began to move data, and six loads then got I/O errors at the higher rates. That confounds the second row. The drive was also busy all the time. So the large run used tmpfs.
- **Sizing.** An I/O took 465 µs of a machine, with a sixth of its time withheld. We guessed 650 among 600 nodes, which 200 machines couldn't carry, and so took 250. By the same count it was 607.
- **The faults,** at 10,100 a machine. The p99 before and after was 194 and 115 ms for the freeze, and 68 and 110 for the rack, which was a fifth of the nodes. After the destroyed machine it was 93; the time before that had the frozen one's backlog. There was no error until the power cut, which found the destroyed host [not yet repaired](bugs/3700-repair-falls-behind-among-slow-hosts.md). So that audit had no verdict either. On one machine it had passed.
- They also showed [bug 3706](bugs/3706-small-copies-are-read-one-a-tick.md), which was fixed first, and [bug 3705](bugs/3705-checking-a-fleet-takes-minutes.md).

### The script

It had run four loads in turn. Each closed and opened every disk, which moves 40,000 logs, and each forgot what the blocks must hold. Now one load lasts through the day, rises over 30 s, and checks every read against all its earlier writes, across the power cut too.
A load that meets an error ends, and is begun again some 20 s later, knowing only that blocks must be intact and in place. That happened 77 times. 66 more starts failed, mostly since the old connection was still held, or the starved gateway couldn't open a disk.

The power cut kills the nodes and erases their run directories. A real one would have ended the load generators too, and their knowledge with them.

## Mistakes

The large run held its machines for 26 minutes, which is 856 core-hours.

- **Setting up waited three minutes for one machine,** at a cost of 100 core-hours. That took the time that was meant for trying lower rates first. So the faults met a fleet that was already in trouble, and **what each adds to the p99 is still unknown.** Give each step a deadline, and go on without the stragglers' guests.
- **Wrong guess: that more machines would give enough margin.** The mean had it. The worst tenth didn't, even at a quarter of the rate.
- **Wrong guess: that the audit would end within nine minutes of the load.** Repair took over four, and the survey and two checks would have taken twelve or more. We stopped with 116 core-hours unspent, since they couldn't buy a verdict. So nothing has shown that every object had its three copies in the end.
- **`--repair-after 15s` made the slow hosts go out,** and so added to the repair that it was meant to show.

Before the next large run, bugs 3700 to 3703 should be repeated in the simulator and fixed, and 3705 too, or its audit won't end either.

## Sixty hosts on one machine

**The questions.** The large run left three. Does repair keep up under load while a tenth of the hosts are slow, now that bugs 3700 to 3702 have been worked on? What does each fault add to the p99 of a fleet that has no other trouble? And does the audit pass when it runs to its end?
None needs the fleet's whole rate, but each needs more nodes than 8 cores hold. So one VM of 32 cores runs them, with 60 hosts of one node.

**The whole day** is in [the manual](../docs/scale.md#sixty-hosts-through-each-fault), for `70c8f061`. It is the first in which the audit reached a verdict, and it passed. The audit's longest stall was 31.6 s. Two of its gateways were themselves paused for 30 s, which probably explains that, but we didn't look.

**Slow hosts.** Six hosts at a time, changing each minute, were stopped for 0.2 to 3 s and then ran for 0.3 s. A host was destroyed at 50 s, and the load and the slowness ended at 160 s. One run of each build:

| | Before the fixes of 3700 to 3703 | With them |
|---|--:|--:|
| Durable p99 of the 41 hosts that were never slow: before the loss; after it, ms | 7.8; 9.3 | 6.9; 9.3 |
| Their longest wait, ms | 137 | 502 |
| Running nodes marked down | 2 | 1 |
| Copies that held only recent writes, at about 90 s | 34 | 390 |
| `member remove` took, s | 4.6 | 29 |
| Health was `ok` at, s | 163 | 165 |

**So this shows no gain, and by three rows the new build did worse.** The old build didn't fall behind here, so the run failed to repeat bug 3700: it had about seven epochs in 160 s, where the fleet had one every 3.6 s. Those fixes rest on the simulator alone, and one of them brought [bug 4160](bugs/4160-probation-puts-a-well-host-out.md).
Whether 600 nodes now carry the peak is unknown. That run wasn't repeated.

**Mistakes.** The first VM ran the audit, the seeds and an outside test together, while its hypervisor withheld up to 60% of its CPU. That gave [bug 4180](bugs/4180-repair-crawls-when-every-host-is-starved.md) and little else, and we replaced it.
In ending our audit there we took five minutes to list its processes, and then killed by that list. The outside test's processes died at that moment, probably because their ids had been reused.
