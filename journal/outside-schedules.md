# An outside check of schedules, the trash and encrypted backups

By a model that wrote none of the product, with model-written scripts that aren't in the repository. It ran a release build of `bd0ae2c0`, as processes on three cores of a shared machine, with folders and `file://` stores in memory. A preloaded library moved each process's wall clock.

**Snapshot groups, the trash and encryption held. Schedules lost or mixed a VM's backups in three ways.**

| Bug | |
|---|---|
| [3840](bugs/3840-a-disk-out-of-service-expires-its-vms-runs.md) | A disk that is out of service lets its VM's runs expire |
| [3841](bugs/3841-one-run-taken-twice.md) | One run is taken twice, and a part of each is kept |
| [3842](bugs/3842-a-stopped-vms-disks-share-a-run.md) | A stopped VM's disks are taken at different times, under one run |

## Verdicts, before the fixes

| Promise | Verdict | |
|---|---|---|
| D30 | held in part | Every group was whole, and of one instant. Nothing checked that the instant lay within its command |
| E1 | held | |
| E2 | broken | By all three bugs. Nothing was deleted that a schedule hadn't made |
| E3 | broken | By 3840 and 3841 |
| C22 | held in part | Six commands were refused, with no faults. Mirrors and stopped disks weren't tried |
| C23 | held in part | Billing and racing steady clocks weren't tried |

## A month, three times

Six nodes and two runners ran 42 days of 4 s, with `7d,4w` scaled to match. Four VMs had two or three disks, each at another gateway, and wrote a counter to them in turn. Two were known by label and two by owner. Two had snapshots, and two had encrypted backups.
In all there were 155,000 writes, 40 kills or pauses of nodes, 72 of runners, and 57 settings of clocks, by up to 400 days each way.

Every kept run was read or restored, and compared with the state after each write. The checker caught a planted mix of two runs in each VM.

| Wrong clocks | Runs taken | Kept of the whole VM | Not of one instant | Shortest life, of 28 s |
|---|--:|--:|--:|--:|
| The nodes' | 171 | 58 | 0 | 26.3 s |
| The runners' | 346 | 118 | 1, bug 3841 | 27.5 s |
| Both | 268 | 119 | 0 | 22.6 s |

By the runners' logs, each deleted run had at least seven followers. Each run of the last three weeks had a kept one within about a week before it. Snapshots and backups that were made by other commands all stayed, even with names like a schedule's.

## The rest

| | Counts | Result |
|---|---|---|
| An encrypted chain's files were deleted, emptied, cut, edited, or swapped with those of other backups, keys and plain chains. Checksums were made to fit | 293 | 220 were refused by both `restore` and `verify`, and 73 restored rightly. No draft was left |
| `--share`, a change of key, `--replace` with a longer period, a bare mount point, and a new schedule with an old one's name | Once each, with no faults | As documented. All 67 runs were of one instant |
| A backup on top of a swapped pack; prunes with no key; wrong and missing keys | Once each | As documented |
| Disks in the trash for 3 s to an hour, under five reused names. Clocks were set by up to 900 days 31 times, nodes were killed 14 times and then all at once, and 20 `undelete` commands had a timer to kill them | 126 | 48 were emptied, from 1.5 to 12 s late and none early. All 72 that were read back were right |

## After the fixes

The same scripts ran on a debug build of the fixes, with the same limits and seeds. The checker was changed only to read the new names, and to tell runs apart by their new fields. E2 and E3 held.

| | Result |
|---|---|
| Bug 3840 | The runs of both disks stayed until the stopped one was back, and three more had followed |
| Bug 3841 | The matching pair stayed, and the lone backup has a `run` of its own |
| Bug 3842 | No two disks that were taken apart share a `run`. So those VMs, which were mostly stopped, had no whole run at all |
| One of a VM's disks is in the trash for longer than `--keep` | Before the fixes, the other disk's matching backups expired. They now stay |
| The three months | 812 runs were taken. All 316 that were kept of a whole VM were of one instant. The shortest life was 25.4 s with one kind of clock wrong, and 24 s with both |

By reading, runs that include a disk which has since left the VM now stay on its other disks until somebody deletes them. A trial restore that keeps the label `vm` leaves such runs.

## Wrong guesses

- That a runner would take a VM's disks singly just after its store came back. By reading, each job checks their owners first.
- That a store could pass one backup off as another by `first_name`. It is refused.

## Not run

S3, full stores, power cuts, real guests, and the drivers' settings for the trash.
