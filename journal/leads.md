# Leads

Suspicions that nobody has yet shown or ruled out. Each needs a test that shows it, and then a [number](bugs/README.md), or a reason why it can't happen. Those that could lose data come first.

## Stops and needless errors

- `virsh migrate` hung 3 times in about 75 when it was cancelled at its switch-over while its source's node was dead. The guest ran on, and the reservations were right. It may be libvirt 9.0's race, but no control was run.
- At a load of about 100 on 32 cores, the audit's `moving` with seed 1 missed its 120 s for recovery at f06f7552. Repair never stood still, but made about 10 objects a second for most of its last 40 s. Whether pacing or the CPU held it back wasn't found.
- If a keeper that has resumed is full, hosts that return may be kept out of its log until room is made (bug 2402).
- Each refused command on the cluster takes an epoch, and one of 16 receipts. So a script that polls one may make a slow command's outcome unknown (bug 621).
- If all three holders have lately been slow and one then freezes, a read may wait up to 10 s for its hedge (bug 2496).
- An outside test saw each of these once: nodes at their limit on files were marked down for stalled drives; 1 MiB writes on links of 10 Mbit/s waited 24.6 s; and health took over 80 s to return, after a power cut and after crashes during two drains.
- Health may stay degraded until a clone, or its deleted parent, is freed. One trial of `kelpie-audit run --scenario moving --seed 1` at 580ceb4c, on an overloaded machine, wasn't healthy for 120 s, and gave no wrong answer. Seven more passed, six of them on a later build.
  This is only read from its logs and counts: the losses were cleared 10 s into the wait, a disk with a clone was deleted just then, and the first node said `ok` again a second after the clone was deleted. The seat counts showed no leftover keeper, so it doesn't look like bug 900.
  Its last status had only one waiting seat, which may be no clue: with no fault, 10 of 127 polls of that workload had some. But it does rule out a patch or a doubt that lasted throughout.
  Eighteen more trials at 3beaac37, at a load of up to 500, passed, and the slowest recovery took 39 s. So did 196 simulated schedules that delete a clone's parent while two emptied nodes are repaired.
  The audit now logs every problem of a wait in `audit.log`, and a failure lists them by how long they lasted.
- A vhost-user guest that is resumed, or resets its device, while its node can open no file may wait beyond 30 s for a link (bug 2545).
- A node that halts doesn't let go of its folders beside a hung drive, as one that stops does (bug 52).
- A flattened clone's parent may keep a needless hold until its next branch, if the answer to a release is held up. [Schedules that aimed at it](attack-on-branches.md) didn't show it.
- On full drives, a piece with one unreadable leaf may refuse `Unwritten` for its other leaves (bug 400).
- An evacuation whose destinations fill may stall as in bug 220. One schedule that filled three of them, each after 1 MiB of the tail, did not.
- A node that starts itself again closes its sockets on its own thread, so a lingering descriptor could hold it until the watchdog ends it. And one that is closing a FUSE file that came over vhost-user may not be able to exit until that file's server does (bug 108).
- Reading `/proc/PID/stat` waits for a lock that a process holds while it starts another program. On older kernels, or with a FUSE file to close, a VM may be able to hold that, and so its node's thread (bug 176).
- QEMU may be able to slow its node with an eventfd that very many epolls watch, or by having it mark all of a 4 TiB guest's log again and again. On a host with swap, it may be able to page out what the node is about to touch (bug 178).
- With `vm.overcommit_memory=2`, a page of the blank memory that replaces a lost mapping may be refused too, and that SIGBUS kills the node (bug 114).
- Before Linux 6.9, closing any Unix socket can collect other processes' unreachable descriptors, and so wait for one that lingers (bug 108).
- While a cluster waits for a voter after a power cut, retries take a fifth of a core on each node.
- A swarm seed once had an attach time out in a calm cluster, on a build between two of the fixes. It wasn't traced, and seeds have shifted since. Later a migration's destination took over 6 s to connect, in a calm cluster that lost and held up 1% of its messages. The cause wasn't found.
- Once, a node that was restored from a backup while the others were paused served no socket, and the cluster was not healthy for 75 s, until the run was ended. The others' logs were not kept, and about 450 more such restores didn't repeat it (bug 601).
- In one seed with `--chores`, a drained node still couldn't be removed after four minutes, and one keeper seat was still waiting. It wasn't traced.

## From testers' reading

None of these was run to a result.

- Two mirror destinations that share a secret may delete each other's base, so that each transfer sends everything.
- `status` once advised `accept-loss` while the voters only waited for `confirm-voter`, after a rejoin and a power cut.
- After a rejoin, objects of undone disks got three copies that `check --repair` didn't free, in two runs of two.
- `confirm-history` may exit 1, for one member's refusal, after this node or others have taken the word.
- `check` listed 3 to 52 leaked objects just after deletes and partial cuts. Nobody looked whether they were freed later.
- A change of hosts that a chair of 0.2.0 records still has bugs 2600 and 2820.
- `check` took 129 s on a few small disks after `accept-loss`, in three runs, perhaps for a lost page of a map. Its 20 findings can all be of degraded objects while others are lost.
- One run of three losses with random commands went silent until its time limit. It wasn't traced.
- `drive remove --force` of a sound drive is reported as ruined copies, and `drive add` of a link to a drive in use as a failed drive.
- On full drives, a block status request once failed with `EIO` after 25 s. With syncs of 150 ms, a trim once waited 22 s.
- A run that `disk attach` has named has no marks of its disks. So a suspended vhost-user guest with no record of its save may take another disk, as in bug 1040.
- A hung drive at the limit on threads once cost a guest 1.2 s.
- The index may take much memory on huge thin disks, and repair on starved cores made only some 4 MB/s.

## From fuzzing

- A member's lie may still trip an assertion, or overflow a log's position ([bug 2483](bugs/2483-a-lying-member-can-crash-a-node.md)). Lies in replies were tried one at a time, and none during a repair, a resume or a salvage.

## From the work on 0.4.0

- `chaos::two_voters_may_forget_anything` failed with "a needless wait" at 1000d8d0, which has the anchor and not the rule of a tenth. It passed 500 seeds afterwards. That rule also changed when the test's operator confirms, and the failure wasn't traced.
- `check` reported 16 leaked copies after an outside test's rollbacks. Nobody looked whether they were freed later.
- `accept-loss` stores a list of snapshots again only if an audit or a takeover has cached it. A writer that made the list knows its contents, and doesn't store it again. Only read.
- Merging takes an object for unshared if no *ancestor* of the live inode has it. After a rollback a later snapshot may, so the copy can cost room. That is the likely cause of one seed's bill in [families](families.md).
- An audit has 5 s, and reads each snapshot's pages in turn. With thousands of snapshots it may never judge an object. Only read.
- One node's queue frees for all the deleted ancestors that it is first holder of, and walks every descendant for each. A long chain may hold up other disks' freeing. Only read.
- `accept-loss --keep` of the other side, which is bug 2401's way out, gives up whatever only the refused side has. The refusal says so.
- No model covers `VoteWithout`, or the exemption of up to five hosts from the rule of a tenth.
- The check of a loopback client's user needs the kernel's `sock_diag`. Without it every such URL is refused, the quick start's included. No kernel without it was tried.
- Under storms, repair ran at 3.5 MiB/s a host, and ended only because the load did ([the rig](rig.md)).
- The refactorings of `peers`, the gateway and the node were checked by the traces of 31, 44 and 28 seeds, and not of thousands.

## From the work on the data path and the layout

- Scripts that need a slot on three given hosts [run only with the old layout](disk-layout.md). So losses after a staggered restore, and early returns, are scripted only for scattered disks.
- After bug 3221's later folders were emptied and every disk deleted, 1,461 copies were still there four minutes later, and `check` called none leaked. That was one run of [an outside check](outside-layout-and-drivers.md).
- A seat that a survivor had made on a restored keeper was never cleared, once the survivor was emptied ([bug 3601](bugs/3601-survivor-leaves-seats-waiting.md)). Restored keepers now give it none. Why adoption didn't clear it wasn't traced, so hosts that go back whole may still be left with one.
- A gateway grew by 46 MB over 36,000 moves between threads, and was slowing.
- Bug 2401's script of a resume that is cut short twice needed `accept-loss` in 2 of 8 other worlds. No write was lost.
- Two spared keepers and a third that is down may hold a log up until that one returns or goes out (bug 3530).
- At a load of 230 on 32 cores, the audit's `relapse` never became healthy, since write-back kept making patches. The same seed passed at a load of 75.

## From the work on failures, schedules and the fleet

- `old_sets::dates::a_deposed_writer_…` passes with bug 280 put back, so no script guards that. A test of the log crate, with only one keeper done without, was written and never run.
- `overload::busy_drives_cost_only_time` passes narrowly, and failed with the forgetting of outages off.
- Two takeovers took 6.2 s, with a paused gateway and two broken links. They may have had to wait for a keeper.
- A gateway that reaches only one host among hundreds may take minutes to find it as a relay. That is only reasoned.
- One `disk undelete` took 499 ms, where its like take 25.
- In `freeze-after-blip`, [some disks return](shared-trouble.md#again-with-the-timeline) over a second after the switch, and in one run of five the freeze then cost 482 ms. One run's 5 s on a stalling drive didn't recur.
- Under storms [the last build](last-timings.md) had a p99 of 9 s and a wait of 23.8 s, in its one run, on a VM that was somewhat short of CPU. A request fails at 25 s. Nothing shows whether the late changes for lagging hosts had a part in it.
- One disk's uncached reads and lone writes, and a quiet disk beside a busy one, are [slower than in 0.3.0](last-timings.md). None was profiled.
- In one run of `neighbour` on a drive, the busy disk was 67% faster beside the quiet one than alone. So that run says nothing of what it loses.
- Of the 19 outside scripts that showed faults of 0.3.0, 13 ran once on `04ec04bb` and showed none. The other six couldn't start, for want of Python's `nbd` module: two on btrfs, two on outages, a changed address, and a key file with a byte order mark.

## The checks

- A vhost-user guest's stamp has no model.
- A second salvage that missed the first has only unit tests.
- Nobody has tried: NBD over TLS under faults, or a real systemd. QEMU 10.0 has run only a dozen of the vhost-user tests.
- On starved cores, an `ambush` trial at idle priority had drives given up as stalled, and 86 requests failed. The same seed passed at normal priority. It wasn't traced.

## From the work on dropping copies

- While the scrubber read twice as much of the log, which only changed timing, seed 19 of the store's `a_full_drive_loses_nothing` was left with 23 pages more than an empty store should have. It wasn't traced.

## From the work on advice

- After an interrupted resume with one host away, `status` once said that giving it up "can lose saved writes", and a plain removal was enough. By reading, `Kept::obstacle` doesn't look ahead to the retraction.
- `status` once said that "some data may have no copy left" after one emptied host and one restart, on full drives. Nothing was lost, and it didn't repeat.

## From an outside reading of the drivers

None of these was run.

- CSI takes a disk that is renamed out of its token's prefix for deleted, since the token can't see it.
- Proxmox's `create_base` deletes none of the volume's views, which then go by a name that it no longer has.
- A device service that is killed while a device grows leaves it with timeouts, until the service is back. Requests could then fail if the node died too.

## From an outside test of the operator's tools

- `verify`, `restore` and `create` decompress a record, an index or a manifest, and list an index's packs, before they authenticate it, and with no bound. By reading, a hostile store can exhaust the command's memory. A real index of a 64 TiB disk can be gigabytes, so a bound must come from the disk's size.

## From a second reading of 0.4.0's last changes

None of these was run.

- An upgraded keeper is silent to 0.3.0's fences while it has any note of a stranding (`Keeper::standing`). One host that returns on a copy of its data directory has such notes too. With three or four hosts, or after a power cut, a gateway of 0.3.0 then can't take its disk until an upgraded node has adopted the log. That should take seconds, but we found no test of it.
- An upgraded holder drops all of a `Free` from 0.3.0 if one of its disks has no keepers that answer, and leaves that garbage to the audits. Until the format is raised, each checkpoint that an audit reads costs a poll of its keepers too. Neither was measured in a large cluster.
- A late target's routine batch ends whenever a last copy is handed to it. If that copy keeps failing at another target, it is handed over at each retry, and the routine batch may never finish. Late batches of last copies take no turns, so only the number of late targets bounds their memory.
- A node that has fallen five times needs 120 prompt beats in a row. One whose heartbeats are late once a minute then stays down, and goes out, until it is restarted.
- A device's freeze probably does nothing on the newest kernels, which refuse a large `nr_requests` before they freeze. The service can't tell, since its child ends in the same way when no request is open. There a write to `io_timeout` seems to freeze instead.
- A VM's connection makes a new attachment when its last has ended for lack of a saved write, unless a salvage has ended its reservation (bug 4281). So a VM that runs through a restore isn't told.
- `disk detach --if-down` takes the disk of a node that works, for the minute that its probation may last (bug 4282).
- Each time that CSI misses a volume by its name, it lists every disk. That includes each repeat of a delete.
- The audit backdates a node's own exit by 10 s, which excuses whatever happened in them.

## From the first fixes for 0.4.1, and their outside tests

Each was only read, unless it says otherwise.

- Three of 7,008 seeds failed at f184cbce, and schedules have shifted since. One is [bug 4557](bugs/4557-power-cuts-after-a-resume-split-the-eras.md). In seed 722 the reply to a `Resend` passed the seed's limit of 800 KiB. Seed 1379 ran differently in every process. The simulator sorts the tasks that a `watch` wakes, but not the futures within one task, as in `holder/recovery/offer.rs`, which may be why.
- A read that a checkpoint has overtaken [hears every node out](first-good-copy.md#what-is-left) before it tries the newer inode. Long reads of a range that is being written might starve so.
- With only one or two distant hosts, a silent one keeps a search's turn for 500 ms.
- Logs' searches of the whole cluster still skip their turn when four are under way.
- A guest's urgent fetch seems to share repair's 128 places.
- A node serves from a restored data directory without syncing all of it. That was seen once.
- A request waited 45 s across restarts of its gateway, among mixed releases, at a load of 100. That was seen once, and starvation wasn't ruled out.
- Pauses of 2.4 s kept a node on probation down for over 40 s, in one run on a starved machine.
- The runbook says to zero lost bytes when there is no backup. The next transfer would then overwrite a mirror's only good copy.
- An `owner` of 9,000 bytes on a snapshot's attach pushed the socket's path out of the access log's line.
- Cinder's `restore_devices` trusts the catalog's `reserved_at`, so it may map a volume that has just been detached. One timeout there also skips all later hosts.
- Reverting a running domain to an internal snapshot probably calls no hook, so a changed read-only disk would go unchecked.
- Under TLS, a partly sent record may count as evidence that a dead client is still there.

## From keeping 0.4.0's folders

- `12/stopped` and `12/resumed`, which have nodes that were away, weren't through `formats::opens_whole` after 100 s on a loaded machine, when opened as backups. The other three were. It wasn't traced, and they have no test. `scripts/keep-folders` should keep the anchors too, so that folders can be opened in place.
