# Checks of the promises

[The promises](../docs/promise-list.md) are checked from outside. Every node is its own process, on one machine, and has its own network namespace unless a check says otherwise.

## Release 0.3.0

By models that wrote none of the product, with their own recorder and checker, which aren't in the repository. **No recorded read was wrong.** Each run had four cores of a busy machine.

| Commit | What ran | Result |
|---|---|---|
| `d4c73244` | About 870,000 recorded requests, and 3,077 snapshots, 4,594 rollbacks and 508 clones against an exact model, through kills, power cuts, emptied hosts and full drives | Five stalls or errors: bugs 230, 2620, 2661, 2662 and 2664 |
| `b6dd700d` | 249,184 recorded requests, with 91 faults and 11 spells of full drives | The verdicts below |
| `d4c73244` | The 137 scripts that showed the bugs of 0.2.0 | Bugs 1727 and 1884 still show, and 2700 was found |
| `b6dd700d` | 114 of those: all but the ones on stops and crashes | Bug 1727 |
| `fcc7c894` | 22 of the other 23 | Bug 1884 |
| `fcc7c894` | The audit's `upgrade` from 0.2.0: 1,008,597 requests and 18 faults | Passed, with a longest stall of 8.7 s |
| `762f5619` | 8.0 million recorded requests in 14 runs, with about 580 faults, 3,384 snapshots and 1,108 migrations. No fault was planted to test its checker. | Bugs 2862 and 2864 |
| `762f5619` | About 1.05 million checked requests under partial cuts, and 79 migrations of real guests | Errors and stops: bugs 2870 to 2874 |
| `762f5619` | 1,759 backups, 1,110 restores and 1,724 rounds of mirrors under faults, and 111 clusters that followed the runbook | Bugs 2861, 2880 and 2881 |

| Verdict of the record at `762f5619` | Promises |
|---|---|
| Held | D1 to D14, D16 to D18, D23, D26, S4, S11, S12, S19, R2 to R9, C2, L3, O1, O3, O5 |
| Broken | S3, S13, and probably D25 (bug 2603) |
| Checked in part | D15, D19 to D21, S5 to S8, S10, S14, S16, R10, C3, C6, C11, C12, O10, and 16 of the N promises |
| Not checked | The rest |

The other two tests of that commit broke P4, S7, S16, R2, R9, D28, C1 and X11 as well.

| Verdict at `b6dd700d` | Promises |
|---|---|
| Held | P2, P3, D1, D3, D4, D5, D6, D7, D8, D9, D10, D12, D13, D14, D16, D17, D18, S4, S7, S8, S10, S12, R6, R7, R10, X8 |
| Broken | P1, P4, D15, D20, S5, S6, S17, S18 |
| Checked in part | P5, D2, D11, D19, D21, D22, D23, S1, S2, S3, S9, S11, S13, S14, S15, S16, S19, R2, R3, R4, R5, R8, R9, R11, R12, C1, C2, C5, C6, C8, C9, C11, L1, O1, O3, O6, O7 |
| Not checked | D24, D25, D26, D27, D28, R1, R13, R14, C3, C4, C7, C10, C12, C13, X1, X2, X3, X4, X5, X6, X7, X9, X10, X11, L2, L3, L4, L5, O2, O4, O5, O8, O9, O10, O11, O12 |

P4, S5, S6 and S17 were broken by bugs 2620 and 2664, S18 by 230 and 2661, and D15 by 534. P1 and D20 were broken by the fix of 2642, with a file that was dated ahead. Other open bugs break promises in cases that these runs didn't have.

## Commit 50118369

By a model that wrote none of the product. **No run lost a saved write, or gave a wrong read, snapshot, diff, backup or mirror.** Three trials at a time shared five cores, beside CI, so no time here says anything about speed.

| Commit | Checker | Passed | Requests | Faults | Violations |
|---|---|--:|--:|--:|---|
| `50118369` | `kelpie-audit run`, 23 scenarios | 23 of 23 | 3,112,487 | 75 | none |
| `50118369` | `scripts/power-cuts` | 3 of 3 | 20,225 saved writes | 26 | none |
| `50118369` | A probe of misaligned and overlapping writes, clones and renames | 2 of 2 | 198,495 | 11 | none |
| `50118369` | Probes of restores, salvage, backups, mirrors, addresses and guards | 5 of 5 | 8,471 | 18 | none |

Of the requests, 1,077,615 were over vhost-user. The audit's seeds are from 1560101 and 1560201, and the others' from 1560301.
Its scenarios were `blackout`, `gateway`, `reservations`, `keepers`, `ambush`, `rebound`, `full`, `new-secret`, `desertion`, `stop`, `split`, `holders`, `stand-ins`, `accept-loss`, `stragglers`, `older`, `rot`, `drives`, `detour`, `moving`, `three-hosts`, `outage`, `boomerang`. Uses of `confirm-history` by its operator: 0.
The power cuts were `uring`, `staging` and `ext4`, on fa0616ac's `kelpie-powerfs`. All other data was on tmpfs. The first probe is that of [the check before](#commits-14f60803-and-10ffd3a6).

The other probes aim at what that check left out. They aren't in the repository. They use NBD, make their faults between batches of requests, and compare whole disks with a copy. No forgery was tried on them.

| Promises | What was done |
|---|---|
| D24 | Five hosts were restored by files, and two then started on later folders. No drill or later drive. |
| D25, O10 | Three of five hosts were given up. 72 reads gave errors, and the rest were right. After `--rejoin` all were whole, with a later write. No clone. |
| D26 | Four diffs, one across a reboot of all hosts, rebuilt their snapshots. |
| D27 | A backup restored after its predecessors were pruned. With truncated files, one was named and no disk was made. |
| D28 | Four transfers were killed after 50 to 400 ms, unless they had ended. The mirror was always one snapshot, and was promoted to the last. |
| C3 | Eight races of five creates. |
| X5, X10 | No export in listings, logs or metrics, and no disk's name in the open pages. Not the randomness. |
| X6, X9 | Three paths outside the socket folders, and NBD with and without a key. |
| X8, L2 | A client asked for 8 GiB and read nothing, beside 100 idle ones, and another disk was served within the memory limit. The last block of 64 TiB. |
| O2, O9 | `--bootstrap` on a member's folder and an empty one, also alone after a power cut. A folder, name and port in use, and another cluster's folder. |
| O11, O12 | One rack of three was lost, but the warning wasn't tried. One node and then all changed ports. |
| D3 | Two of five hosts stayed away, with `cluster resume` and with `--trust-drives`. |

Left out: QEMU, mixed releases, congestion, and clusters of more than a few hosts. So the waits that this commit adds in congestion were only read: they delay, and decide nothing.

## Commits 14f60803 and 10ffd3a6

The first check of the rebuilt data path, by a model that wrote none of it but the fix of [bug 1400](bugs/1400-an-idle-store-grows-and-sheds.md). [What was only read](attack-on-the-data-path.md) has a page of its own.
**No run lost a saved write, or gave a wrong read or snapshot.** Trials ran one at a time, on four cores of a machine whose load was 20 to over 200, so no time here says anything about speed.

| Commit | Checker | Runs | Passed | Requests | Faults | Violations |
|---|---|--:|--:|--:|--:|---|
| earlier builds | `kelpie-audit`: `rebound`, `gateway`, `blackout`, `desertion`, `full`, `ambush`, `new-secret`, `reservations`, `stop`, `holders`, `restart` (seeds from 1400001) | 11 | 11 | 1,287,302 | 55 | none |
| earlier builds | `scripts/power-cuts`: `uring`, `threads`, `ext4`, `staging`, `first-starts` (seeds from 1400101) | 5 | 5 | 56,471 saved writes | 87 | none |
| earlier builds | The probe (seeds from 1400021) | 6 | 6 | 806,524 | 56 | none |
| 14f60803 | `kelpie-audit`: `keepers`, `stand-ins`, `rebound`, `outage`, `older`, `rot`, `moving`, `split`, `drives`, `failing-syncs`, `stragglers`, `desertion` (seeds from 1400206) | 12 | 12 | 2,137,067 | 49 | none |
| 14f60803 | `scripts/power-cuts`: `uring`, `staging`, `ext4`, `threads` (seeds from 1400202) | 4 | 4 | 46,757 saved writes | 49 | none |
| 14f60803 | The probe (seeds from 1400201) | 2 | 2 | 285,530 | 13 | none |
| 10ffd3a6 | `kelpie-audit`: `full`, `ambush`, `new-secret`, `reservations`, `blackout`, `gateway`, `detour`, `holders`, `boomerang`, `three-hosts`, `rebound`, `succession` (seeds from 1400304) | 12 | 12 | 1,319,503 | 51 | none |
| 10ffd3a6 | `scripts/power-cuts`: `uring`, `staging`, `first-starts`, `ext4` (seeds from 1400302) | 4 | 4 | 19,911 saved writes | 47 | none |
| 10ffd3a6 | The probe (seeds from 1400301) | 2 | 2 | 440,467 | 22 | none |

Of all 6,276,393 requests, 2,131,456 were over vhost-user. Nodes had four gateway threads, but two in `scripts/power-cuts`. Since calls on tmpfs now bypass both I/O engines, `keepers`, `stand-ins`, `rot`, the last `blackout` and some of the probe's runs were on a drive.
The earlier builds are two from the half hour before 14f60803, whose exact commits aren't known. No verdict rests on them.

The audit's requests seldom follow one another on the disk, so a probe made those that do. It isn't in the repository. It has its own NBD and vhost-user clients, and its five nodes share one network namespace.

- **Load.** Six reserved disks with `--outage wait` get misaligned runs, appends that overlap the last, and scattered overlapping writes, zeroings and reads: 512 bytes to 500 KiB each, at depths of 1 to 60. A vhost-user guest overwrites each buffer once it has the answer.
- **Faults.** A gateway is killed or stopped, often while three other nodes are paused and its queues are full. Two nodes are paused, killed or emptied. All are killed and lose `--run-dir`. `cluster restart` goes round.
- **Judge.** It goes through the record sector by sector, and asks more than is promised: one connection's overlapping writes must land in the order sent. In every run it caught three forgeries: a stale, a zeroed and a foreign sector.
- **Families.** Meanwhile 221 clones were made and overwritten, their snapshots and ancestors deleted, and 142 disks renamed. `check --repair` prompted the freeing. All 298 comparisons of a whole disk with its copy passed. How much was freed wasn't measured.

Left out: QEMU, mixed releases, backups, mirrors, restores, `cluster resume`, `accept-loss`, and any cluster of over seven hosts.

## Commits a6e7ebfd and 5189e712

The first check of `cluster resume`, `--trust-drives`, `confirm-history`, diffs, backups, mirrors and tokens, by a model that wrote none of them. The second commit has the fix of [bug 1003](bugs/1003-a-disputing-host-is-silenced-by-held-calls.md), and got a sample.
**No run lost a saved write, or gave a wrong read, snapshot, diff, backup or mirror.** Only the probe of a false word is allowed to undo writes. Other work loaded the machine, so no time here says anything about speed.

| Commit | Checker | Runs | Passed | Requests | Faults | Violations |
|---|---|--:|--:|--:|--:|---|
| a6e7ebfd | `kelpie-audit`: 18 scenarios (seed 120500) | 18 | 17 | 2,264,879 | 51 | finding 3 |
| a6e7ebfd | `scripts/power-cuts`: all five trials (120600) | 5 | 5 | 70,449 saved writes in three trials | 86 | none |
| a6e7ebfd | Probes (120001 to 120134) | 40 | 35 | 1,057,702 | 547 | findings 1, 2 and 4 |
| 5189e712 | `kelpie-audit`: `three-hosts`, `casualties`, `reservations`, `blackout`, `rebound` and `gateway` (120700), and `old-voter` (120800) | 7 | 6 | 845,590 | 26 | finding 3 |
| 5189e712 | Probes (120201 to 120209) | 9 | 8 | 168,699 | 126 | findings 1 and 4 |

Of the audit's requests 321,033 were over vhost-user, and of the probes' 723,954.

The probes aren't in the repository. They have their own NBD and vhost-user clients, on reserved disks of 16 MiB with `--outage wait`, and their nodes share one network namespace.
Their judge compares each recorded read with the last answered write, and looks for one instant that explains all the blocks of an image. It caught all of five forgeries: a stale, a zeroed and a foreign read, and an old and a mixed image.

| Probe | What it does |
|---|---|
| Resuming | Up to three power cuts in a row, with up to two hosts away each time, often after two others had been paused. Then `cluster resume` or `--trust-drives`, and at last the hosts' return. 4 runs were on `kelpie-powerfs`. The other cuts only kill and erase `--run-dir`. |
| Losses beside a resume | A host is emptied or put back from a copy before it, or one or two of the three that went on are emptied after it. |
| A false word | One of the three was rolled back in place. Each disk must be as at one instant, and keep its later writes when the other two return. |
| `confirm-history` | Rollbacks leave an era among three hosts, or a removal among six, on fewer than three. The operator follows `status`. |
| Short of CPU | Seven nodes share a core with eight busy loops of higher priority, and then lose power. No node was marked down before the cut, and every guest was served within 26 s after it. |
| Backups | Nodes and the commands are killed under load, and backups are pruned. 321 succeeded, and 172 restores were judged. With damaged files, 16 more were rightly refused and 44 were right. |
| Mirrors | The same faults, at both sites. 506 images were judged, and 15 promotions raced with a transfer. |
| Diffs | 41 pairs of the other probes' snapshots. |
| Tokens | 280 commands, by role and prefix, and with tokens that were mistyped, expired, or revoked while a node was away. |
| Relays | Guests run on through kills, stops, reboots and pauses, 12 restarts in a row, and a node's absence for 33 s. |

### What this check found

1. **A second resume waits if only two hosts of the first are running** ([1200](bugs/1200-a-second-resume-with-two-of-the-first.md)). After the first such run the probes' operator gave `confirm-history`, and a run counts as passed if that sufficed. Seven more runs needed it.
   The refusal of `cluster resume` says that hosts which were only away "show signs of a restore".
2. In two runs, two of five hosts stayed away until they were `out`, which left three voters. After another cut those two were back, and one of the three wasn't. `cluster resume` exited 0 and guests were served,
   but a new snapshot couldn't be read in 90 s, when the runs ended. Health, looked at in one, was `unavailable`. The runbook does ask for three voters, so this is put down to [bug 284](bugs/284-power-cut-waits-for-one-host.md).
3. **`old-voter` fails again,** since the removed voter doesn't stop ([1202](bugs/1202-removed-voter-runs-on.md)). It failed at both commits.
4. A backup that the token may not make exits 3 ([1201](bugs/1201-refused-backup-exits-3.md)).

Two alarms were the probes' own mistakes. One run, counted as failed, expected a restore to name the last file that it had damaged, and it named an earlier one.
And a run that finding 2 ended hadn't recorded its unanswered writes. With those, drawn again from its seed, its snapshots are right.

### The promises' wording

Since 24cffff3 the list has gained D26 to D28, R14 promises more, and X1 and X10 speak of tokens. None of that narrows a promise. But three pages allow less than is promised, and no known issue says so:

| Page | It says | Against |
|---|---|---|
| [The runbook](../docs/recovering.md#going-on-without-missing-hosts) | After a resume, the missing hosts count among the two losses. | D20 and S13. Two probes emptied one and two hosts then, and lost nothing. |
| [Bounds](../docs/internals/bounds.md#short-of-cpu) | In congestion a node counts as silent up to 20 s later. | S3's 5 s. Not tried. |
| [The fault model](../docs/internals/rollbacks.md#two-histories-of-one-log) | A stray stops the logs of which it has another history. | [That a stray stops nobody else](../docs/internals/audit.md#restores). Not tried. |

## Commits 580ceb4c and 188bf7fd

The first check of eras, branches, URLs, parts' tokens and the relay. It used `kelpie-audit` with new seeds, and new probes with their own NBD and vhost-user clients, which compare every read with a copy of the disk.
The probes were written from the documents, and aren't in the repository. Their nodes share one network namespace, and their power cuts only kill every node and erase its `--run-dir`.
**No run lost a saved write, or gave a wrong read or a wrong snapshot.** The machine's 32 cores had a load of 35 to 225 from other work, so no time here says anything about speed.

| Commit | Checker | Runs | Passed | Requests | Faults | Violations |
|---|---|--:|--:|--:|--:|---|
| just before 580ceb4c, a debug build | Probes, 6 kinds (seeds 1 to 6) | 6 | 5 | 103,336 | 59 | finding 1 |
| 580ceb4c | `kelpie-audit`: the nine scenarios that run by name (seed 890300), and `reservations`, `blackout`, `rebound` and twice `ambush` (890200) | 14 | 12 | 3,503,769 | 61 | findings 2 and 3 |
| 580ceb4c | `scripts/power-cuts`: all five trials (seed 890100) | 5 | 5 | 44,280 saved writes in three trials | 89 | none |
| 580ceb4c | Probes, 8 kinds (seeds 8901 to 8940) | 16 | 15 | 201,866, besides the benchmark's | 130 | finding 3 |
| 188bf7fd | `kelpie-audit`: `old-voter` (890300), and `gateway`, `keepers` and `split` with reserved disks (890400) | 4 | 3 | 658,066 | 9 | finding 2 |
| 188bf7fd | Probes, 6 kinds (seeds 8961 to 8966) | 6 | 6 | 82,368, besides the benchmark's | 52 | none |

Of the audit's requests, 435,496 were over vhost-user. The probes' judge wasn't shown forged data. Neither commit has the fixes of bugs 930 and 950.

| Probe | What it does |
|---|---|
| URLs | Ends a URL in each documented way, and tries it again. Also bare names, other nodes, and a snapshot's name that is used again. |
| Migrations | A guest on TCP, a socket or vhost-user migrates, is called off early or late, or is replaced. Between the steps a node is killed, paused, rebooted or emptied, or the power is cut. |
| Relay | Its node restarts 15 times, three of five hosts are away for 33 s, the disk grows, and the relay is killed. |
| Power cuts | Cuts under writes, some during recovery and some with two folders lost. Between them come snapshots, clones, rollbacks, resizes and deletes. At the end all space must come back. |
| Restores | By files or in place, and then twice two later folders or drives turn up. Another kind backs hosts up one by one under a writer, whose disk must come back as of one moment. |
| Losses | Three of six hosts die under load, are given up, and rejoin. Of 336 pieces of disks and snapshots, 322 could be read and stayed the same, and the other 14 came back. |
| Images | Nineteen images, from files and pipes, and cut short. Imports and exports while nodes die. |
| Upgrade | The changelog's steps, on a cluster that fa0616ac made, with snapshots, clones and four kinds of reservation. The markers in `--run-dir` are kept. |

The README's quick start worked, with `scripts/demo-vm` at two nodes. `kelpie up --detach` stood in for `scripts/quickstart`, which also builds.

### The main job on a converted cluster

Six nodes in memory served `kelpie bench host` with 67 guests for 60 s, and one host was frozen after 30 s. After each run the older disks read rightly, and `kelpie check` passed.

| Commit | Disks | The machine | Durable write's p99, before and after | Verdict |
|---|---|---|---|---|
| 580ceb4c | full size | six busy cores, shared with four of the audit's clusters | 23 s, 74 s | **void:** a request failed (finding 3) |
| 580ceb4c | full size | a load of about 140 | 24 s, 43 s | no wrong answer and no error |
| 188bf7fd | `--span 16M` | a load of about 55 | 262 ms, 216 ms | no wrong answer and no error |

To see whether those waits came from the release, new clusters of fa0616ac and 580ceb4c ran side by side, with `--span 16M` and no fault. Their p99s were 620 and 394 ms, at 1,392 and 1,444 I/Os per CPU-second.
That was one run, and no such comparison was made at full size.

### What was found

1. With no fault, 5 of 38 imports failed, since the gateway hid a resize that had been answered ([890](bugs/890-answered-growth-is-hidden.md)). With the fix, at 188bf7fd, none of 38 did.
2. In `old-voter`, in both runs, the removed voter doesn't stop. Only two hosts can vouch for the era that it missed, since its other two peers are emptied. It served nothing wrong, and the cluster recovered.
   With the fix of [bug 930](bugs/930-emptied-voter-cannot-vouch.md), at 20f80093, that trial passed in one run of 252,716 requests.
3. On starved cores, guests get errors. One `ambush` ran at idle priority under a load of over 100: drives were given up as stalled, a node was marked down, 86 requests failed, and health didn't return in time. The same seed passed at normal priority.
   The void benchmark was starved too. Neither was traced.

When a stray came with a power cut, the disks often waited until it was wiped: in 7 of the 10 rounds with strays at 580ceb4c. A node that refuses its folder is a host that stays away, as in [bug 284](bugs/284-power-cut-waits-for-one-host.md).

## Commit 0f0de70

The check of [dd48a2c](#commit-dd48a2c) was run once with new seeds, on programs that have the fix of [bug 780](bugs/780-ok-just-before-a-stall.md). No random run of the recorder lost a saved write, or gave a wrong read or a wrong snapshot, and the check found no new bug.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 5 to 7 hosts (seeds from 861400) | 15 | 15 | 2,061,187 | 161 | none |
| Probes, 44 kinds (the seeds that follow those) | 44 | 23 | 138,312 | 90 | 32, all of listed bugs: 30, 78, 80, 111, 135, 205, 230, 284, 296, 306, 360, 512, 523, 533, 534, 629, 633, 640, 730, 732, 762, 766 and 767 |

The same 16 promises were seen broken: D4, D15, D23, S5, S6, S7, S10, S13, S18, R2, R3, R5, R9, R11, C11 and O6. What that check left out was left out again.
A separate [attack on the fix](bugs/780-ok-just-before-a-stall.md#attack) found that `status` can blame the drive of a busy node that was only paused, for up to 4 s. No known issue describes that.

## Commit dd48a2c

The recorder and probes of [843134b](#commit-843134b) were run twice more, with new seeds, on eight cores of a busy machine. No random run of the recorder lost a saved write, or gave a wrong read or a wrong snapshot, and nothing found a new bug.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 5 to 7 hosts (seeds from 991001 and 993001) | 30 | 30 | 3,955,973 | 349 | none |
| Probes, 44 kinds, many with QEMU 7.2 (the seeds that follow those) | 88 | 47 | 229,066 | 176 | 63, all of listed bugs: 30, 78, 80, 111, 135, 205, 230, 284, 296, 306, 360, 512, 523, 533, 534, 629, 633, 640, 730, 732, 762, 766 and 767 |

The recorder's guests made 3,294 snapshots and 998 migrations. Its judge is unchanged, and wasn't shown forged histories again.

A violation was put down to a bug only if that bug's known issue describes it. So the probes of bugs 760, 761 and 765 now had to pass, and did. Findings 3 to 5, 7 and 8 below showed again, and are now bugs 360, 762, 766, 767 and 732. That of 762, a race, showed in one run of two.
The random walks give `--force` to each migration of an NBD guest, because of bug 767.

In all, 16 promises were seen broken: D4, D15, D23, S5, S6, S7, S10, S13, S18, R2, R3, R5, R9, R11, C11 and O6. The probes of bugs 30 and 512 overwrite saved data, as their known issues say.

The other open bugs weren't aimed at, and [still break their promises](#verdicts-at-dd48a2c). Among them are 668, 703, 750, 751, 763 and 771 to 774, which are new to the verdicts and are taken from their pages and the reports that found them.
No probe was added, and the probes' controls, `kelpie-audit`, the power cuts that tear sectors, the runbook and the salvages weren't repeated. These programs lack the fix of [bug 780](bugs/780-ok-just-before-a-stall.md), which came later.

## Commit 843134b

The recorder and probes of 0e18f11's [second check](#commit-0e18f11-again) were run three times, with new seeds, on eight cores. The source was read too, to aim more probes at NBD, vhost-user and migration.
No random run of the recorder lost a saved write, or gave a wrong read or a wrong snapshot. **Two aimed probes did give a running guest wrong data** (findings 1 and 2).

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 5 to 7 hosts (seeds from 881001, 883001 and 885001) | 45 | 45 | 6,021,773 | 505 | none |
| Probes, 43 kinds, many with QEMU 7.2 (the seeds that follow those) | 127 | 58 | 345,157 | 317 | 34 of findings 1 to 7; and 75 of bugs 30, 78, 80, 111, 135, 205, 230, 284, 296, 306, 360, 512, 523, 533, 534, 629, 633, 640, 730 and 732 |

The recorder's guests made 4,935 snapshots and 1,468 migrations. Its judge caught five kinds of forgery, in a bare and a `writeback` disk's history, and a forged snapshot in the second.

A violation was put down to a bug only if that bug's known issue describes it. So the first cases of bugs 512, 535, 640 and 730 now had to pass, and did, as did those of 731, 733 and 734. What is left of 512, 640 and 730 got probes of its own.

No known issue described these. Each repeats, and passes without its trigger. The last was shown apart from the runs above.

1. **After a clean restart of its node, a vhost-user guest that has a snapshot reads a later snapshot of the same name**, with no error (D8, D17). The node opens the name afresh, and lets in every device of a snapshot. ([760](bugs/760-later-snapshot-of-the-same-name.md), since fixed)
2. **A vhost-user guest with a bare name carries on over a rollback** that was made while its node was stopped, and reads older data than it had saved (D4). The log still names its device. ([761](bugs/761-guest-resumes-over-a-rollback.md), since fixed)
3. With no fault, a vhost-user guest that was migrated while paused hangs, if it is resumed 1 to 2 s after its source was detached (R9). The node has just hung up, as in [bug 360](bugs/360-paused-migration-misses-restarts.md), and QEMU 7.2 has yet to reconnect. A random walk met it too. (now part of [360](bugs/360-paused-migration-misses-restarts.md))
4. With no fault, if a guest that has read during a live save is paused and at once resumed, and the save is cancelled, the VM's next boot is held (R3). By reading, the resumption drops the hand-over that would have ended the doubt. It showed in two runs of three. ([762](bugs/762-quick-pause-in-a-live-save.md))
5. If QEMU is killed during a live save in which its guest has read, the VM's next boot is held. So is one at the destination, if it was migrating (R3). Bugs 25 and 362 have that as a cost. ([766](bugs/766-killed-during-a-copy.md))
6. If a vhost-user QEMU is killed while the limits of its `writeback` disk hold writes back, the next can't start, and `detach` is refused, for 6 s in this case (R3, R11). By reading, the node's last flush waits for those limits, for up to 25 s. ([765](bugs/765-limits-hold-the-last-flush.md), since fixed)
7. After an NBD QEMU has been killed at a migration's source, migrating back needs `--force`, even at a reservation's socket (R9). Bug 512 has that as a cost. The random walks met it in the first run, and then gave `--force`. ([767](bugs/767-migrating-back-needs-force.md))
8. [Bug 732](bugs/732-first-start-after-a-restart.md) also shows at the same node, if the disk's last guest had lost cached writes (S10). (now part of [732](bugs/732-first-start-after-a-restart.md))

In all, 18 promises were seen broken: D4, D8, D15, D17, D23, S5, S6, S7, S10, S13, S18, R2, R3, R5, R9, R11, C11 and O6. The other open bugs weren't aimed at, and [still break their promises](#verdicts-at-dd48a2c).
`kelpie-audit`, the power cuts that tear sectors, the runbook and the salvages weren't repeated.

## Commit 0e18f11, again

Three more runs, with new seeds. The last two added TLS, stopped clocks and drives that are drained or emptied to the recorder, and probes with real QEMUs. No random run of the recorder lost a saved write, or gave a wrong read or a wrong snapshot.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 5 to 7 hosts (seeds from 771001, 773001 and 775001) | 42 | 42 | 5,686,293 | 489 | none |
| Probes, 36 kinds (the seeds that follow those) | 90 | 42 | 311,387 | 199 | 79: what are now bugs 730 to 734; and bugs 30, 78, 80, 111, 135, 205, 230, 284, 296, 306, 360, 512, 523, 533, 534, 629, 633 and 640 |

The new bugs lost no data: [730](bugs/730-save-in-an-outage.md) (R3, R9), [731](bugs/731-detach-under-a-paused-vm.md) (R11), [732](bugs/732-first-start-after-a-restart.md) (S10), [733](bugs/733-removed-socket.md) (C1) and [734](bugs/734-called-off-by-detach.md) (R3).
In all, 17 promises were seen broken: the 15 below, with R3 and C1.

## Commit 0e18f11

The recorder and probes of 8ced6af were run again, with new seeds, on eight cores. No random run lost a saved write, or gave a wrong read or a wrong snapshot, and nothing found a new bug.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 5 to 7 hosts (seeds 8001 to 8012) | 12 | 12 | 1,900,552 | 138 | none |
| Probes, 20 kinds (seeds 8013 to 8032) | 20 | 9 | 119,828 | 35 | 19, all of listed bugs: 30, 78, 80, 111, 135, 205, 230, 284, 296, 306, 512, 523, 533, 534 and 633 |
| `scripts/power-cuts`: all five trials (seed 8001) | 5 | 5 | 90,403 saved writes in three trials | 88 | none |

In all, 15 promises were seen broken: D4, D15, D23, S5, S6, S7, S10, S13, S18, R2, R5, R9, R11, C11 and O6. The probes of bugs 30 and 512 overwrite saved data, as their known issues say.
Of the five findings below, only the third still showed, and only over TCP (bug 633). The probe of bug 535 passed too.

The other open bugs weren't aimed at, and still break their promises. `kelpie-audit`, the runbook and the salvages weren't repeated, and no clock was stopped.

## Commit 8ced6af

A new recorder and judge, with NBD and vhost-user guests, and probes aimed at listed bugs. This time the source was read too, to aim more probes. The random runs lost no saved write, and gave no wrong read or snapshot.
**One aimed probe did lose a saved write.** The runs had eight cores.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 5 to 7 hosts (seeds from 1060700, 1060800, 1061000 and 1061100) | 44 | 41 | 6,900,559, with the probes' | 626, likewise | two mistakes of the judge's; in the third run a guest was stranded (finding 5) |
| Probes, 19 kinds | 68 | 16 | | | findings 1 to 4, and bugs 30, 78, 80, 111, 135, 205, 230, 284, 296, 306, 512, 523 and 533 to 535 |
| `kelpie-audit`: 37 scenarios (seeds 1060640, 1060650, 1060900, 1060910) | 45 | 35 | 11,230,046 | 257 | `EarlyError` in ten, for one reason (below) |
| `scripts/power-cuts`: all five trials (seed 1060660) | 5 | 5 | | 56 | none |

The recorder's guests made 5,000 snapshots and 1,733 migrations. Its judge caught six kinds of forgery, in a bare and a `writeback` disk's history.
The audit migrated bare names over vhost-user, which the node doesn't offer, and reads then failed. All 18 of its trials without vhost-user passed.

These were new. Each repeats, and passes without its trigger.

1. **In a migration, a destroyed vhost-user QEMU's write lands on data that was saved through the other node** (D4, D12, D14). The source's node is paused or cut off, and its QEMU gets SIGTERM and then SIGKILL. The node doesn't see a hang-up while it stops a ring. Shown with QEMU 7.2. ([590](bugs/590-destroyed-vhost-qemu-writes.md))
2. If another program fills roomy drives at once, a guest's writes in the next second spend the keepers' reserve. No disk can then be opened or deleted (S18). ([631](bugs/631-sudden-fill-spends-the-reserve.md))
3. On full drives, a dead client with `--outage wait` keeps its export if it had a deep queue, or was stopping its ring, and `detach` needs `--force` (R11, S18). ([633](bugs/633-dead-waiting-client-keeps-its-disk.md); the ring is part of 590)
4. In a migration, a gateway hangs up on a live NBD client that hears nothing for 10 s (S5). Bug 510 had that as a cost, but no known issue did. ([591](bugs/591-live-client-is-hung-up-on.md))
5. A vhost-user guest that has lost cached writes is stranded by its second migration, with every node up (R9). ([641](bugs/641-second-migration-after-a-loss.md))

In all, 18 promises were seen broken: D4, D12, D14, D15, D23, S5, S6, S7, S10, S13, S18, R2, R5, R9, R11, C3, C11 and O6. The other open bugs weren't aimed at, and still break theirs.
No clock was stopped, and no salvage lost more than two hosts. X2, X3, X7, L4, L5, O11 and O12 weren't checked, nor S14, S15, X8, C2, C9, C10, O2, O7 and O10 beyond what the audit does.

## Commit 4121f45

A new recorder and judge, written from the documents alone. No run lost a saved write, or gave a wrong read or a wrong snapshot. One small bug was new. The runs shared six cores.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 3 to 7 hosts (seeds from 6010700) | 29 | 28 | 7,418,448 | 532 | C3, once; and bugs 135 (9 times) and 284 (7), which it counts apart |
| `kelpie-audit`: 21 scenarios (seeds 6010600, 6010800, 6010901) | 30 | 28 | 6,732,976 | 152 | `Recovery` in two runs, on starved cores |
| `scripts/power-cuts`: all five trials (seeds 6010800, 6010901, 6011102) | 9 | 9 | | 82 | none |

The recorder's NBD guests are bare and reserved, `writethrough` and `writeback`, and take snapshots, clone, roll back and migrate. Nodes were killed, rebooted, paused, cut off, emptied, restored, rotted, filled, drained and removed.
Its faults include joins, and pauses for backups. Six times, three hosts died under load, were given up with `accept-loss`, and rejoined; every disk could then be read, and `check` passed.
The judge caught all seven kinds of forgery, in a bare and a `writeback` disk's history. It lets a salvaged log lose its latest writes in any order, so it can't see bug 430.

Four more runs aren't counted: three lost three hosts by the recorder's mistake, and in one a stray signal killed three nodes. One that is counted passed only once two connections that the recorder had given one id were told apart.

These verdicts differed from those of 5899df7, or added to them. The open bugs weren't aimed at, and still break their promises. Sockets, real guests, the runbook and the bugs' first cases weren't repeated.

| Id | Verdict | Notes |
|---|---|---|
| C3 | **broken**, was held | Of five racing deletes on a healthy cluster, exactly one wins. But 66 of 1,036 losers exited 3, saying that too few nodes answer, and not 1. None did so in turn. |
| S12 | **broken**, as before | `accept-loss` and `long-ago` (seed 6010901) weren't `ok` in 120 s, on cores that were crowded and partly stolen. One was still copying, and the other had two seats left to move. Both passed on quiet cores. |

## Commit 5899df7

The same checkers were run once more, unchanged, with new seeds, on 24 cores. No run lost a saved write, or gave a wrong read or a wrong snapshot, and none found a new bug.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder (seeds 2051700 to 2051712) | 13 | 13 | 4,625,407 | 328 | none but bugs 135 (18 times) and 80 (once), which it counts apart |
| `kelpie-audit`: 9 scenarios (seed 2051700) | 9 | 9 | 1,455,578 | 28 | none |
| Probes of commands, sizes and secrets | 34 | 34 | | | none |

The aimed probes, the salvages, the power cuts that tear sectors, the audit's other scenarios, the runbook and the bugs' first cases weren't repeated. So the verdicts are those of ad240e2, with the open bugs that they lacked.

## Commit ad240e2

No run lost a saved write, or gave a wrong read or a wrong snapshot, and none found a new bug. Six listed bugs showed: 78, 80, 135, 142, 230 and 284. The runs shared eight cores.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 3 to 7 hosts (seeds from 1051900) | 21 | 21 | 6,369,291 | 542 | none but bugs 135 (49 times) and 80 (once), which it counts apart |
| `kelpie-audit`: 24 scenarios, with all nine that are run by name (seeds 1051900, 1052400, 1052500) | 24 | 24 | 7,641,375 | 92 | none |
| `scripts/power-cuts` (seed 105190) | 5 | 5 | 70,694 saved writes in three trials | 86 | none |
| Probes of commands, sizes and secrets, twice | 34 | 34 | | | none |
| Aimed probes | 28 | 25 | | | bugs 142, 230 and 284; and 80, which is counted apart |
| The cases that first showed the bugs | 46 | 44 | | | bugs 78 and 80 |

The recorder's guests made 5,210 snapshots, 63 clones, 320 rollbacks and 882 migrations. Three of its runs had mostly full drives, and four had mostly power cuts, old folders and hosts that never returned. The judge was unchanged.

The aimed probes check every block:

- **Flushes and crashes.** A reserved `writeback` VM flushed often, and its node was killed, rebooted, paused or cut off. Just after a flush, all eight snapshots were right, and the VM carried on (bug 307). With cached writes, all four were refused (bug 80).
  The VM then got errors if its node had died, and otherwise kept every write.
- **Salvage.** Twelve times, three of seven hosts died under load, were given up, and rejoined, together or in turn. Every disk was whole again, and `check` passed (bugs 200, 201, 231). Seven of these runs took and deleted snapshots meanwhile, and those were whole too.
- **Full drives.** A read behind its own connection's refused write took 2 s at most. One from another connection waited 22 s, and was right (bug 230).
- **Long simple reads** of 32 MiB rode out an outage of 8 s, and got an error after 25.0 s in a longer one. With no room to spool, the gateway hung up instead (bug 142). Beside crashes of two nodes at a time, over 2,500 more were right.
  That last probe first failed, in runs that aren't counted, because it killed up to six nodes for good by mistake.
- **A queue of 4,000 writes** rode out an outage of 15 s, and in one of 45 s was refused between 25.0 and 25.9 s. One of four million requests took 42 s (bug 78).
- **A power cut** after which one of five hosts stayed down stopped the disk until that host was removed (bug 284). A voter of three that was rolled back alone couldn't remove the others without `--yes` (bug 282).

The cases of bugs 1 to 3, 5, 6, 8 to 14, 18, 23 to 25, 27 to 29, 31, 32, 38 to 40, 43, 46, 52, 57, 60, 64, 65, 69, 71 to 73, 75 to 77, 79 and 83 each ran once and passed, with [the same changes as before](#the-cases-that-first-showed-the-bugs).
Those of 25, 52 and 77 don't reach what is left of those bugs. Real guests ran only in these cases, and none of the later vhost-user bugs was aimed at.

**The runbook** was followed word for word, on [the same stand-in hosts](#the-runbook-word-for-word), in ten walks with 350 commands, and no step failed. A host of three that was replaced at a new address now needed only one `confirm-voter` (bug 287).
New were an import that is cut off, a node that rejoins after its name was taken, and three voters on copies of their folders. Not followed: a drive that fails reads, `recovered-` disks, a change of format, and guests' checks of their file systems.

## Commit 9bc4f76

New seeds (93377), and the same checkers. They found nothing. The recorder passed 13 of 13 trials, with 4,463,964 requests and 333 faults, and `kelpie-audit` 9 of 9, with 1,570,684 and 28. All 34 calm probes held.

## Commit 59064bf

The same checkers, unchanged, were run again with new seeds after the last fixes, on 24 quiet cores. They found nothing. The aimed probes, the power cuts, the runbook and the bugs' first cases weren't repeated,
so the earlier verdicts stood, and the bugs that have been listed since break their promises too.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder (seeds 9281100 to 9281112) | 13 | 13 | 4,562,430 | 346 | none |
| `kelpie-audit`: 9 scenarios (seed 9281100) | 9 | 9 | 1,605,917 | 35 | none |
| Probes of commands, sizes and secrets | 34 | 34 | | | none |

## Commit 7ba6e79

No run lost a saved write, or gave a wrong read or a wrong snapshot. Two promises were broken in ways that no listed bug covered. They are now bugs 230 and 231. The runs shared eight cores, with each other and at times with compilers.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 3 to 7 hosts (seeds from 9270100) | 20 | 17 | 5,314,399 | 493 | bug 230 in one run; in two, a guest of the recorder's own crashed |
| `kelpie-audit`: 21 scenarios (seeds 9270100, 9270400, 9270700) | 24 | 24 | 3,981,900 | 69 | none |
| Power cuts that tear sectors, on five hosts (seed 92704) | 1 | 1 | 37,457 flushed writes | 47 | none |
| Probes of commands, sizes and secrets | 34 | 34 | | | none |
| Aimed probes: full drives, SIGTERM, a silent gateway, a deep queue, salvage | 10 | 8 | | | bugs 230 and 231 |
| The cases that first showed the bugs | 50 | 47 | | | open bugs 52, 78 and 80 |

The recorder's guests made 4,549 snapshots, 62 clones, 270 rollbacks and 755 migrations. To its faults were added drives that another program fills (27 times), often with a gateway's death, and SIGTERM to a caching VM's node
with all the others dead. Hosts were gone for good 45 times, often in a power cut, and neither bug 143's false warning nor bug 140's advice came back. `confirm-voter` was needed 23 times, always with three or four voters (bug 135).

The judge now also fails a read that gets ENOSPC, and bug 140's advice. It excuses one more thing, as S11 does: a node's exit when its own drive is full. That happened in one run, whose node halted, failed to start once, and then started on the drive
that was still full. In the two runs where a guest crashed, its disk went unchecked from then on, and the rest of the history passed. One more set of runs was killed when the machine ran out of memory, and isn't counted. The judge wasn't shown forged histories again.

The aimed probes check every block. With all drives full, a reserved `writeback` disk was read, detached, rolled back, taken over and deleted, and all nodes were restarted. Another was taken over beside two full keepers. A queue of 4,000 writes
rode out an outage of 15 s, and in one of 45 s was refused between 25.0 and 25.9 s.

The cases of bugs 1 to 3, 5, 6, 8 to 14, 18, 23 to 29, 31, 32, 38 to 40, 43, 46, 53, 54, 57, 59, 60, 64, 65, 69, 71 to 77 and 79 each ran once and passed, with [the same changes as before](#the-cases-that-first-showed-the-bugs). That of 46 uses a bare name, and so shows little.

### Findings

1. **On full drives a read waits for a write that overlaps it, and can fail with it** (S18; [bug 230](bugs/230-read-waits-for-a-refused-write.md)).
2. **A large write stays lost after its hosts rejoin** (O10; [bug 231](bugs/231-staged-write-stays-lost.md)). The runbook said so, but no known issue did.

### The runbook, word for word

Each host had its own network, hostname, `/etc`, `/run` and `/var/lib`, and the packaged `kelpie.toml`, with a smaller cache and a TCP port for NBD. The runbook's commands were run in a shell there, as root. A script stood in for `systemctl`, and a reboot erased `/run/kelpie`.
No package was installed, and no guest ran meanwhile. Three disks were read back after each procedure, and were always right.

| Procedure | Hosts | As written |
|---|---|---|
| Installing; rebooting a host; upgrading (the restarts); after a power cut | 3 and 5 | works |
| Recovery and scrubbing; checking; stopping the whole cluster; backup and import | 5 | works |
| Adding a host; one that still works; a reinstalled one; bringing a removed node back; a power cut from which one never returns | 4 to 6 | works |
| A host that is dead; a dead data directory | 5 | works |
| A host that is dead | 3 | **`recovery watch` doesn't return** until a new host is added. |
| A dead data directory | 3 | **`recovery watch` doesn't return** until `confirm-voter` is run on another host. On that host, `status` gives no advice, and `confirm-voter` exits 3. |
| A dead host replaced under its name | 3 | At a new address, **the first `confirm-voter` exits 3**, in five tries of five. A repeat works. At the old address the first works. |
| Drives: all six rows, and a drive from a dead host | 5 | works; the `stalled` row was followed on a drive that hadn't stalled |
| A lost majority: a drive in another machine; steps 1 to 5, with names and without; restoring, zeroing and `dismiss-loss`; a lost host that turns up | 5 and 6 | works |

The runbook now gives the three missing steps, and the walk on three hosts passes with them. Not followed: a drive that fails reads, `recovered-` disks, an import that is cut off, a change of format, and guests' checks of their file systems.

## Commit 8cfc595

A shorter repeat of the check below, with new seeds. No run lost a saved write, or gave a wrong read or a wrong snapshot. Three runs broke C8.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| The recorder, on 3 to 7 hosts (seeds 813700 to 813710) | 11 | 8 | 3,635,722 | 258 | C8, five times in three runs |
| `kelpie-audit`: 6 scenarios (seed 813700) | 6 | 6 | 706,769 | 15 | none |
| Probes of commands, sizes and secrets | 34 | 34 | | | none |
| The cases that first showed bugs 1 to 3, 5, 6, 8 to 14, 18, 43 and 69 | 17 | 17 | | | none |

Each violation was a false warning of last copies from `member remove`, after a power cut from which one host never returned. After `--yes`, every byte was right. That is the symptom of [bug 143](bugs/143-false-last-copies-after-a-power-cut.md),
but **it is wider than that page says**: it showed on four, five and seven hosts, and once (seed 813708) with no second host rolled back or emptied. The cause wasn't traced, so that one may be another bug.

Two more open bugs showed, and the recorder counts them apart, without failing a run: `confirm-voter` was needed 12 times (bug 135), and `status` advised removing a running, emptied host 3 times (bug 140).

The cases of bugs 2, 6, 9 and 14 have [the same changes as before](#the-cases-that-first-showed-the-bugs), and each case ran once. The other bugs' cases, the audit's other scenarios and the run of power cuts that tear sectors weren't repeated.

## Commit 60769ff

No run lost a saved write, or gave a wrong read or a wrong snapshot. Two promises were broken in ways that no listed bug covered, and neither lost data. They are now bugs 143 and 140.

| Checker | Runs | Passed | Requests | Faults | Violations |
|---|--:|--:|--:|--:|---|
| An independent recorder, on 3 to 7 hosts | 21 | 15 | 4,956,254 | 575 | bug 143 in two runs, bug 140 in four |
| `kelpie-audit`: 20 scenarios, new seeds | 23 | 23 | 3,467,626 | 84 | none |
| Power cuts that tear sectors, on five hosts | 1 | 1 | 17,488 flushed writes | 43 | none |
| Probes of commands, sizes and secrets | 34 | 34 | | | none |
| The cases that first showed the bugs | 68 | 57 | | | ten open bugs; one case couldn't run |

The recorder's NBD guests use bare names and reservations, `writethrough` and `writeback`, with overlapping, unaligned and staged writes, trims and flushes. They made 4,059 snapshots, 63 clones, 264 rollbacks and
755 migrations. Nodes were killed, stopped, rebooted, paused, cut off, emptied (while running, too), restored from old backups, rotted, drained, replaced, removed, and switched on again after their removal. The operator did what `status`
advised, and removed hosts that were gone. `confirm-voter` was needed 31 times, always with three or four voters (bug 135).

The checker bites. On 6fbfada, two short runs caught a replaced node answering a write, and a cluster that never became healthy after a folder was emptied under its node. Of eight kinds of forgery in a history, it caught all in one, and seven in
another, where a forged error fell just after a fault and a rival's attach. It is lenient there: errors near faults are often excused. Two of its rules accused wrongly, and were corrected before the count above: errors after a `writeback` VM's node had died
more than 15 s before, and a replacement's exit when the old node came back first.

Six shorter runs of the recorder at the later commit 7007db4 all passed, with 847,339 requests and 91 faults. Bug 140's advice showed in one, whose operator then removed the dead host alone. Nothing else was repeated there.

### Findings

1. **`member remove` falsely warns of last copies** (C8, S13; now [bug 143](bugs/143-false-last-copies-after-a-power-cut.md)). Four hosts lose power under load. One is gone for good, and another comes back emptied or rolled back. The removal of the dead one exits 1, and lists a disk under `last_copies`;
   in one run it did so at every try for 35 s. After `--yes`, health is `ok` within seconds, every byte is right, and `check` passes. This check didn't trace the cause.
2. **`status` advises giving up a host that is running** (O6; now [bug 140](bugs/140-advice-to-remove-a-running-node.md)). One host is gone for good, and another is emptied and waits to be admitted. `status` calls both "not answering", and says to bring them back or run `member remove` on both.
   An operator who takes that at its word waits for ever for a host that is back already, as the recorder's did in four runs. That command, or the removal of the dead host alone, brings back every byte. It shows every time, on three, four and five hosts, and 6fbfada says the same.

### The cases that first showed the bugs

Each was run once, which proves little about a race.

| Verdict | Bugs |
|---|---|
| Not seen | 1, 3, 5, 8, 9 (one case), 10 to 13, 18, 25 (node back in time), 26, 27, 31, 32, 34 to 39, 43, 49, 50, 53, 56 to 65, 67, 69, 73, 74, 79, 82, 83 |
| Not seen, once the case runs `confirm-voter` as `status` advises | 2, 6, 9 (the other case), 51 |
| Not seen, once the guest that the destination holds back is resumed at the source | 23, 24, 25 (node away) |
| Not seen, with another change | 14 (the restart comes sooner), 28 and 29 (the node is killed under load, since no write is answered without keepers; 29's driver also seals and clears its log), 40 (pointed at `--vm-nbd`) |
| Passes, but shows nothing | 46, which is open: its guest uses a bare name, and so now writes through |
| Still there, and listed as open | 52, 54, 55, 71, 72, 75, 76, 77, 78, 80 |
| Couldn't run, for lack of libvirt | 85 |

## Verdicts

At 50118369, 36 held, 26 were checked in part, **33 are broken**, and 7 weren't checked. **"Held" means only that [these runs](#commit-50118369) didn't break it.**

| Verdict | Promises |
|---|---|
| held | D1, D3, D6, D7, D8, D9, D10, D12, D13, D14, D16, D17, D18, D19, D26, D27, D28, S1, S2, S4, S8, S9, S10, S12, S16, S19, R1, R5, R7, R8, R9, C3, C4, X9, X10, O12 |
| in part | D22, D23, D24, D25, S14, R3, R4, R12, C1, C5, C7, C9, C13, X4, X5, X6, X8, X11, L2, O2, O3, O5, O8, O9, O10, O11 |
| not checked | R13, C12, X2, X3, X7, L4, O7 |

The rest are broken by open [bugs](bugs/README.md), which these runs didn't aim at. They are the 30 of the next section, and D20, S3 and S15. Bugs 1401 and 1420 are fixed, and these are added:

| Broken | Also by |
|---|---|
| D2, D4 | 1603 |
| D20 | 1560 |
| D21, C6 | 1480 |
| S3 | 1601 |
| S5, S15 | 1060 |
| S13 | 1560, 1602 |

## Verdicts at 14f60803 and 10ffd3a6

At 14f60803 and 10ffd3a6, 29 held, 18 were checked in part, **30 are broken**, and 25 weren't checked. **"Held" means only that [these runs](#commits-14f60803-and-10ffd3a6) didn't break it.**

| Verdict | Promises |
|---|---|
| held | D1, D3, D6, D7, D8, D9, D10, D12, D13, D14, D16, D17, D18, D19, S1, S2, S4, S8, S9, S10, S12, S16, S19, R1, R5, R7, R8, R9, C4 |
| in part: only as far as those runs' faults and commands reach | D20, D22, D23, S3, S14, R3, R4, R12, C1, C5, C7, C9, C13, X4, X11, O3, O5, O8 |
| not checked | D24, D25, D26, D27, D28, S15, R13, C3, C12, X2, X3, X5, X6, X7, X8, X9, X10, L2, L4, O2, O7, O9, O10, O11, O12 |

The rest are broken by open [bugs](bugs/README.md), which weren't aimed at. The list is that of the last verdicts, less the bugs fixed since, and with the new ones. Apart from those, D2, D4, D5, D11 and D15 held in these runs.

| Broken | By |
|---|---|
| D2 | 2, 127, 130, 136 |
| D4 | 2, 127, 130, 136 |
| D5 | 127, 130 |
| D11 | 2, 127, 130, 136 |
| D15 | 534 |
| D21 | 1420 |
| S5 | 77, 142, 245, 246, 306, 591, 1384 |
| S6 | 78 |
| S7 | 165, 220, 284, 629, 1080, 1200, 1422 |
| S11 | 603 |
| S13 | 135, 1000, 1200, 1202 |
| S17 | 52 |
| S18 | 165, 166, 220, 230, 523, 612, 631, 633 |
| R2 | 523 |
| R6 | 85, 1381 |
| R10 | 591 |
| R11 | 633, 1401 |
| R14 | 1040 |
| C2 | 621 |
| C6 | 1420 |
| C8 | 130, 204, 382, 624 |
| C10 | 625 |
| C11 | 533 |
| X1 | 41 |
| L1 | 632 |
| L3 | 881 |
| L5 | 1060 |
| O1 | 703, 723 |
| O4 | 721 |
| O6 | 135, 136, 692 |

## Verdicts at a6e7ebfd and 5189e712

At a6e7ebfd and 5189e712, 30 held, 18 were checked in part, **28 are broken**, and 23 weren't checked. **"Held" means only that [these runs](#commits-a6e7ebfd-and-5189e712) didn't break it.** No verdict rests on an earlier check.

A promise also counts as broken if an open [bug](bugs/README.md) breaks it. "Open" bugs weren't aimed at, and are taken from their pages and the earlier verdicts. Apart from those, D2, D4, D5 and D11 held in these runs.

| Id | Verdict | Notes |
|---|---|---|
| D1 | held | |
| D2 | **broken** | Open: 2, 127, 130, 136. |
| D3 | held | With cuts that tear sectors, also around `cluster resume` and `--trust-drives`. |
| D4 | **broken** | Open: 2, 127, 130, 136. |
| D5 | **broken** | Open: 127, 130. |
| D6 | held | |
| D7 | held | |
| D8 | held | |
| D9 | held | |
| D10 | held | |
| D11 | **broken** | Open: 2, 127, 130, 136. |
| D12 | held | |
| D13 | held | |
| D14 | in part | `desertion` was left out. |
| D15 | **broken** | Open: 534. |
| D16 | held | |
| D17 | held | |
| D18 | held | |
| D19 | held | |
| D20 | in part | No clock was stopped. |
| D21 | not checked | |
| D22 | in part | Only as `check` shows it. |
| D23 | in part | No relay was killed. |
| D24 | not checked | |
| D25 | not checked | |
| D26 | held | Also across power cuts. |
| D27 | held | In a directory, not S3. Restored on the same cluster and on a new one. |
| D28 | held | With faults at both sites. The way back was left out. |
| S1 | held | |
| S2 | held | |
| S3 | in part | Only some takeovers were timed, and none in congestion. |
| S4 | held | |
| S5 | **broken** | Open: 77, 142, 245, 246, 306, 591. |
| S6 | **broken** | Open: 78. |
| S7 | **broken** | Shown: 284, 1200. Open: 165, 220, 629, 1080. |
| S8 | held | |
| S9 | held | |
| S10 | held | With the audit's and the probes' own drivers, and no QEMU. |
| S11 | **broken** | Open: 603. |
| S12 | held | Once every host was back. |
| S13 | **broken** | Shown: 135, 1000, 1200, 1202. |
| S14 | in part | With no timing. |
| S15 | in part | Seven nodes on a share of one core. For 600, see L5. |
| S16 | not checked | |
| S17 | **broken** | Open: 52. |
| S18 | **broken** | Open: 165, 166, 220, 230, 523, 612, 631, 633. |
| S19 | held | Not its lapse after an hour. |
| R1 | held | |
| R2 | **broken** | Open: 523. |
| R3 | not checked | |
| R4 | held | |
| R5 | held | |
| R6 | **broken** | Open: 85. |
| R7 | held | |
| R8 | in part | `stragglers` was left out. |
| R9 | held | With no QEMU. |
| R10 | **broken** | Open: 591. |
| R11 | **broken** | Open: 633. |
| R12 | in part | Sockets came back after restarts. No path was used twice. |
| R13 | in part | Clones only. |
| R14 | **broken** | Open: 1040. |
| C1 | **broken** | Shown: 1201. |
| C2 | **broken** | Open: 621. |
| C3 | not checked | |
| C4 | held | |
| C5 | in part | It passed on healthy clusters. |
| C6 | in part | As far as the checkers rely on it. |
| C7 | in part | As far as the checkers rely on it. |
| C8 | **broken** | Open: 130, 204, 382, 624. |
| C9 | not checked | |
| C10 | **broken** | Open: 625. |
| C11 | **broken** | Open: 533. |
| X1 | **broken** | Open: 41. No token did more than its role and prefix allow. |
| X2 | not checked | |
| X3 | not checked | |
| X4 | in part | Logs, and a viewer's listings. |
| X5 | in part | Logs, and a viewer's listings. |
| X6 | not checked | |
| X7 | not checked | |
| X8 | not checked | |
| X9 | not checked | |
| X10 | not checked | |
| L1 | **broken** | Open: 632, 771. |
| L2 | not checked | |
| L3 | not checked | |
| L4 | not checked | |
| L5 | **broken** | Open: 1060. |
| O1 | **broken** | Open: 703, 723. |
| O2 | not checked | |
| O3 | in part | Not maintenance. |
| O4 | **broken** | Open: 721. |
| O5 | in part | Older and emptied drives, at a start. |
| O6 | **broken** | Shown: 135. Open: 136, 692. |
| O7 | not checked | |
| O8 | in part | Rot was mended. Not the period. |
| O9 | not checked | |
| O10 | not checked | |
| O11 | not checked | |
| O12 | not checked | |

## Verdicts at 580ceb4c and 188bf7fd

At 580ceb4c and 188bf7fd, 25 held, 21 were checked in part, **34 are broken**, and 16 weren't checked. **"Held" means only that [these runs](#commits-580ceb4c-and-188bf7fd) didn't break it.** No verdict rests on an earlier check.

A promise also counts as broken if an open [bug](bugs/README.md) breaks it. "Open" bugs weren't aimed at, and are taken from their pages and the earlier verdicts. Apart from those, D2, D4, D5, D11 and D24 held in these runs.

| Id | Verdict | Notes |
|---|---|---|
| D1 | held | |
| D2 | **broken** | Open: 2, 127, 130, 136. |
| D3 | held | With cuts that tear sectors, and repeated cuts under snapshots and clones. |
| D4 | **broken** | Open: 2, 127, 130, 136. |
| D5 | **broken** | Open: 127, 130. |
| D6 | held | |
| D7 | held | |
| D8 | held | |
| D9 | held | |
| D10 | held | |
| D11 | **broken** | Open: 2, 127, 130, 136. |
| D12 | held | |
| D13 | in part | The scenario `outage` was left out. |
| D14 | in part | Only killed nodes; `desertion` was left out. |
| D15 | **broken** | Open: 534. |
| D16 | held | |
| D17 | held | |
| D18 | held | |
| D19 | **broken** | Shown: 890, since fixed. |
| D20 | in part | Pauses of seconds. No clock was stopped. |
| D21 | in part | Three of six hosts were given up. Reads gave errors or right data; what `check` names wasn't compared. |
| D22 | in part | Only as `check` shows it. |
| D23 | held | Nodes were killed, rebooted and emptied. One idle relay was killed. |
| D24 | **broken** | Open: 882, 910, 913, 916, 917, 918. |
| D25 | in part | Three of six hosts were given up, and rejoined. |
| S1 | held | |
| S2 | held | |
| S3 | in part | Only some takeovers were timed. |
| S4 | held | |
| S5 | **broken** | Open: 77, 142, 245, 246, 306, 591. |
| S6 | **broken** | Open: 78. |
| S7 | **broken** | Open: 165, 186, 220, 284, 629. |
| S8 | held | |
| S9 | held | |
| S10 | held | |
| S11 | **broken** | Open: 603. |
| S12 | **broken** | Open: 186. |
| S13 | **broken** | Open: 135, 912, 914. |
| S14 | in part | Snapshots and clones beside writers, with no timing. |
| S15 | **broken** | Shown on starved cores: a node was marked down, and guests got errors. It has no page. |
| S16 | not checked | |
| S17 | **broken** | Open: 52. |
| S18 | **broken** | Open: 165, 166, 220, 230, 523, 612, 631, 633. |
| S19 | held | Every way in which a URL ends, but not its lapse after an hour. |
| R1 | held | |
| R2 | **broken** | Open: 523. |
| R3 | **broken** | Open: 774. |
| R4 | held | |
| R5 | held | |
| R6 | **broken** | Open: 85. |
| R7 | held | |
| R8 | in part | `stragglers` was left out. |
| R9 | held | With the audit's and the probes' own drivers, and no QEMU. |
| R10 | **broken** | Open: 591. |
| R11 | **broken** | Open: 633. |
| R12 | in part | Sockets came back after restarts and the upgrade. No path was used for a second reservation. |
| R13 | in part | Clones only. |
| R14 | **broken** | Open: 840, 860. |
| C1 | in part | The audit's commands, and imports and exports that were cut off. |
| C2 | **broken** | Open: 621. |
| C3 | not checked | |
| C4 | held | |
| C5 | in part | It passed on healthy clusters; no damage was planted for it. |
| C6 | **broken** | Open: 781. |
| C7 | in part | The fields that the checkers read. |
| C8 | **broken** | Open: 130, 204, 382, 624, 774. |
| C9 | in part | Drains finished; copies weren't counted meanwhile. |
| C10 | **broken** | Open: 625. |
| C11 | **broken** | Open: 533. |
| X1 | **broken** | Open: 41. |
| X2 | not checked | |
| X3 | not checked | |
| X4 | in part | Logs only. |
| X5 | in part | Only that no export was given twice. |
| X6 | not checked | |
| X7 | not checked | |
| X8 | not checked | |
| X9 | not checked | |
| X10 | not checked | |
| L1 | **broken** | Open: 632, 771. |
| L2 | not checked | |
| L3 | **broken** | Open: 881. |
| L4 | not checked | |
| L5 | not checked | |
| O1 | **broken** | Open: 703, 723, 774, 915. |
| O2 | not checked | |
| O3 | in part | Not maintenance. |
| O4 | **broken** | Open: 721. |
| O5 | in part | Older, later and emptied drives, at a start. |
| O6 | **broken** | Open: 135, 136, 186, 692. |
| O7 | in part | Slow and stalled drives only. |
| O8 | not checked | |
| O9 | in part | Later folders were refused. |
| O10 | **broken** | Open: 911, 912. |
| O11 | not checked | |
| O12 | not checked | |

## Verdicts at dd48a2c

At dd48a2c, 28 held, 20 were checked in part, **41 are broken**, and 3 weren't checked. **"Held" means only that these runs didn't break it.**

A promise also counts as broken if [a bug](bugs/README.md) that is open or partly fixed breaks it. "Shown" bugs were seen in [the check of dd48a2c](#commit-dd48a2c). "Open" ones weren't, and are taken from their own pages and the reports that found them.
Bugs 113, 114 and 295 break what the guide offered, and have no id here. The verdicts that aren't "broken", and their notes, also rest on the wider checks of ad240e2 and 0e18f11. What is marked "earlier" rests on those alone.

| Id | Verdict | Notes |
|---|---|---|
| D1 | held | |
| D2 | **broken** | Open: 2, 127, 130, 136, 700, 701, 711, 750. The random runs lost no saved write. |
| D3 | held | Crashes and reboots. Earlier: cuts on drives that tear sectors. |
| D4 | **broken** | Shown: 30. Open: 2, 25, 127, 130, 136, 512, 550, 570, 700, 711, 750, 763. The random runs had no wrong read. |
| D5 | **broken** | Open: 127, 130. Not met in these runs. |
| D6 | held | |
| D7 | held | |
| D8 | **broken** | Open: 763. Not met in these runs. |
| D9 | held | A forced attach was taken to excuse the loss of cached writes. |
| D10 | held | SIGTERM with every keeper dead, too, for up to 35 s. |
| D11 | **broken** | Open: 2, 127, 130, 136, 700. Not met in these runs. |
| D12 | **broken** | Open: 30, 662. Not met in these runs. |
| D13 | held | |
| D14 | held | With the probes of bug 590. |
| D15 | **broken** | Shown: 534. Held from 512 bytes to 32 MiB. |
| D16 | held | |
| D17 | **broken** | Open: 750, 763. Not met in these runs. |
| D18 | held | |
| D19 | held | |
| D20 | in part | Pauses of up to 35 s, and clocks that stopped for up to 9 s. |
| D21 | **broken** | Open: 750, 772. No more than two hosts were lost in these runs. |
| D22 | in part | Placement, and clusters of three hosts. |
| D23 | **broken** | Shown: 205. Open: 112. |
| S1 | held | |
| S2 | held | Timed only without faults. |
| S3 | in part | Only some takeovers were timed. |
| S4 | held | With stopped clocks too. |
| S5 | **broken** | Shown: 306. Open: 77, 142, 245, 246, 591. |
| S6 | **broken** | Shown: 78, 296. |
| S7 | **broken** | Shown: 284, 629. Open: 165, 186, 220. |
| S8 | held | |
| S9 | held | |
| S10 | **broken** | Shown: 111, 360, 732. Open: 54, 55, 296. |
| S11 | **broken** | Open: 175, 178, 603. Not met in these runs. |
| S12 | **broken** | Open: 186, and beyond two losses 773. Held in these runs, within two losses. |
| S13 | **broken** | Shown: 135, 205, 640, and 766 under R3. Open: 381. |
| S14 | held | Ten snapshots and clones, beside a writer. |
| S15 | in part | Busy cores; no aimed overload. |
| S16 | in part | Bridged, one-way, flapping and lossy links, a few times. |
| S17 | **broken** | Open: 52. Not met in these runs. |
| S18 | **broken** | Shown: 230, 523, 633. Open: 165, 166, 220, 612, 631, 751. |
| R1 | held | |
| R2 | **broken** | Shown: 80, and only with cached writes. On full drives, 523. |
| R3 | **broken** | Shown: 730, 762, 766. Open: 774. |
| R4 | held | |
| R5 | **broken** | Shown: 512. Open: 570. |
| R6 | **broken** | Open: 85, 112, 205. Not met in these runs. |
| R7 | held | |
| R8 | held | |
| R9 | **broken** | Shown: 111, 360, 730, 767. Open: 25, 297, 550, 640. |
| R10 | **broken** | Open: 591. Not met in these runs. |
| R11 | **broken** | Shown: 633. |
| R12 | held | |
| R13 | in part | Clones only. |
| C1 | **broken** | Open: 773, only beyond two losses. Held in these runs. |
| C2 | **broken** | Open: 621. Not aimed at in these runs. |
| C3 | held | With the racing deletes of bug 535. |
| C4 | held | Earlier: under a paused gateway too. |
| C5 | **broken** | Open: 700, 750, after a whole cluster is restored. In these runs it passed on healthy clusters. |
| C6 | **broken** | Open: 700, 701, 750, 781. Also 780, since fixed. Held in these runs, where two more nodes were lost after `ok`, again and again. |
| C7 | **broken** | Open: 667, 668. Held in these runs. |
| C8 | **broken** | Open: 130, 204, 382, 624, 774. No false warning in these runs. |
| C9 | in part | Drains finished and lost nothing; copies weren't counted meanwhile. |
| C10 | **broken** | Open: 625. Not aimed at in these runs. |
| C11 | **broken** | Shown: 533. |
| X1 | **broken** | Open: 41, which can give away the dashboard's key. Only the API was probed, and it held. |
| X2 | in part | Earlier: the API, not heartbeats. |
| X3 | held | In a capture of every packet. |
| X4 | held | |
| X5 | in part | Not the randomness. |
| X6 | in part | A few paths outside the folder. |
| X7 | not checked | |
| X8 | **broken** | Open: 175, 178. Not aimed at in these runs. |
| X9 | held | |
| X10 | held | |
| L1 | **broken** | Open: 632, 771. Held in these runs, where memory was sampled. |
| L2 | in part | 64 TiB only. Thousands of snapshots can break L1 (771). |
| L3 | in part | After deletes only. For a trim that is refused, see S18 (751). |
| L4 | not checked | |
| L5 | not checked | Nine hosts at most. |
| O1 | **broken** | Open: 703, 723, 774. Held in these runs. |
| O2 | in part | Earlier: the scripts of bugs 11 and 12. |
| O3 | in part | Earlier: maintenance, only for a few seconds. |
| O4 | **broken** | Open: 721. Held in these runs. |
| O5 | in part | Drives were drained, emptied, removed and added. Not another cluster's drive. |
| O6 | **broken** | Shown: 135. Open: 136, 186, 692. |
| O7 | in part | A sick network, not a sick drive. |
| O8 | in part | Earlier: rot was mended, in the audit's `rot` too. Not the period. |
| O9 | in part | A folder in use. Earlier: a name in use, and another cluster's folder. |
| O10 | **broken** | Open: 660, 662. Not aimed at in these runs. |
| O11 | in part | Earlier: the loss, not the warning. |
| O12 | in part | New ports, for one node and then for all. |
