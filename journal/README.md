# Journal

Why Kelpie is as it is. Entries describe the code as it was when they were written; [the manual](../README.md#documents) describes it now.
There are [decisions](#decisions), [bugs](#bugs) and [lab notes](#lab-notes). A good start is [the write path](write-path.md), and then [why patching didn't converge](why-patching-failed.md).

## Decisions

Each has the problem, the options and their figures, what was chosen, and what went wrong.

| The log | |
|---|---|
| [write-path](write-path.md) | a log on any three of five keepers, then write-back |
| [seats-and-moves](seats-and-moves.md) | a keeper that may have forgotten is a stranger to be seated |
| [silent-keepers](silent-keepers.md) | no timer stands in for a keeper's answer |
| [one command after a power cut](next-step.md) | `status` names the one that gives up least and is enough by itself |
| [the rule of a tenth](rule-of-a-tenth.md) | a restart may lack fewer hosts than `accept-loss` must leave |
| [resuming](resuming.md) | going on after a power cut without the hosts that stay away |
| [where-logs-live](where-logs-live.md) | following the gateway against hashing; shared appends; 67 takeovers at once |
| [opening-disks](opening-disks.md) | the gateway takes an idle log itself, and 72 calls become 24 |
| [reads-without-leases](reads-without-leases.md) | each read asks the keepers, since a clock can stop |
| [resting-leases](resting-leases.md) | idle disks cost no messages, and overload makes no more work |
| [capped-drive](capped-drive.md) | a budget for hedges of long reads, and what else was tried for a drive at its limit |
| [shared-trouble](shared-trouble.md) | forgetting an outage of all hosts, without a storm of hedges under overload |
| [hedging-and-delay](hedging-and-delay.md) | how many keepers to ask, and when to write back |
| [first-good-copy](first-good-copy.md) | how a read searches without waiting for a silent host |
| [stopped-logs](stopped-logs.md) | a log that can't be replayed stops one disk |

| Objects and snapshots | |
|---|---|
| [disk-layout](disk-layout.md) | 32 partitions for each 100 GiB; what that does to losses, balance, deleting and repair |
| [snapshots](snapshots.md) | versions of blocks and layers of objects, with no copying |
| [deleting-snapshots](deleting-snapshots.md) | proofs for a range of the log, and the tree of snapshots |
| [inode-patches](inode-patches.md) | patches in the checkpoint against small pages; the fold's CPU; the inode cache |
| [inode-outlines](inode-outlines.md) | reading a block beside its inode page; reads and takeovers with thousands of snapshots |
| [write-back-by-host](write-back-by-host.md) | lightly used disks checkpoint once a minute, together; why there are no cells |
| [patch-reads](patch-reads.md) | a stand-in's copy is a true third copy |
| [dropping-copies](dropping-copies.md) | a copy is read before another goes in its favour; everything that deletes, and its proof |
| [cost-of-0.3.0](cost-of-0.3.0.md) | what its fixes cost in speed, memory and availability |
| [judging-losses](judging-losses.md) | needed and gone, not needed, or unknown |
| [following-advice](following-advice.md) | a test for everything that `status` advises |
| [recovery](recovery.md) | pushed by whoever has the data |
| [slow-hosts-in-repair](slow-hosts-in-repair.md) | why repair fell behind among slow hosts, and what each change gains |
| [recovery-pacing](recovery-pacing.md) | fitting repair to the links and drives |
| [room](room.md) | who may use the last of a full drive, and tails that don't fit |
| [balance](balance.md) | fitted weights, full drives, an even repair, and filling a host |
| [lost-data](lost-data.md) | noticing objects that have no copy |
| [checking](checking.md) | reading each copy once, and a scrubber with a deadline |

| Membership | |
|---|---|
| [paxos-for-epochs](paxos-for-epochs.md) | voters that may forget, and no timer |
| [epoch-agreement](epoch-agreement.md), [failure-detection](failure-detection.md), [placement](placement.md) | membership |
| [sick-nodes](sick-nodes.md) | probes that carry data, beside the heartbeats |
| [broken-links](broken-links.md) | going round a cut |
| [one-call](one-call.md) | a policy for each kind of call, and one owner of the estimates of lateness |
| [lost-messages](lost-messages.md) | asking whether a late call is still running, and the fault tests that had been eased |
| [emptied-founder](emptied-founder.md) | a cluster that was founded by mistake is given up |
| [gateway-only](gateway-only.md) | members that count in no sum, by being in another list |
| [removing-nodes](removing-nodes.md) | saying what a removal costs, and undoing it |
| [two-racks](two-racks.md) | a warning, and appends that span racks |
| [overload](overload.md) | queues that outgrew their timeouts; the memory bound; a host that is short of CPU |
| [short-of-cpu](short-of-cpu.md) | why a starved fleet collapsed, and the slack and queues that end it |

| Restores and losses | |
|---|---|
| [why-patching-failed](why-patching-failed.md) | 240 fixes, and twice as many open bugs |
| [branches](branches.md) | ids that carry their history; freeing across branches; merging layers |
| [undone-keepers](undone-keepers.md) | branches in the log, against a registry |
| [eras](eras.md) | telling a cluster's files from those of a history that it undid |
| [anchor](anchor.md) | a host remembers outside its folder, and so notices an old one |
| [forks](forks.md) | a salvage never chooses between two histories |
| [merging-beside-writes](merging-beside-writes.md) | why an idle disk's layers are left alone |
| [finding-clones](finding-clones.md) | the search that follows each branch, with a shard away |
| [disk-ids](disk-ids.md) | a random prefix for ids, and listings without an order |
| [giving-up](giving-up.md) | copies only fill each other, so accepting a loss destroys nothing |
| [whole-stores](whole-stores.md) | when a store must be read before it counts |

| Guests | |
|---|---|
| [reservations](reservations.md) | a disk belongs to its VM, and migrates by moving its log |
| [no-writeback](no-writeback.md) | every answered write is saved |
| [part-tokens](part-tokens.md) | a token for each part, and migrations that go one way |
| [disk-urls](disk-urls.md) | no name that can be used again |
| [relay](relay.md) | vhost-user from a process that never hangs up |
| [block-devices](block-devices.md) | the kernel's NBD, a service off the data path, and what the driver's source ruled out |
| [declared-machines](declared-machines.md) | `--machine`, where it is kept, and keying a stamp to its socket |
| [vm-sockets](vm-sockets.md) | a socket for each VM, and who may come back through it |
| [arrivals-and-restores](arrivals-and-restores.md) | knowing what a migrating or restored domain had |
| [restores-and-second-parts](restores-and-second-parts.md) | refusing a restore or a migration that no stamp covers |
| [libvirt-hook](libvirt-hook.md) | naming disks in a domain, and telling an arrival from a second start |
| [request-time](request-time.md) | one rule for when a request may fail |
| [nbd-memory](nbd-memory.md), [nbd-backlog](nbd-backlog.md), [queued-requests](queued-requests.md), [deep-queues](deep-queues.md), [vhost-restart](vhost-restart.md) | the front ends |

| One node | |
|---|---|
| [node-parts](node-parts.md) | `Node` as parts with private state, against one struct or three |
| [store-layout](store-layout.md), [keeper-file](keeper-file.md) | what is on the drive |
| [log-device](log-device.md) | a node whose data folder fails goes on as a gateway |
| [many-drives](many-drives.md) | a store for each drive, against a node for each; telling a busy drive from a hung one |
| [busy-or-hung](busy-or-hung.md) | one rule for telling a queue from a hang, for a drive and for its node |
| [bad-reads](bad-reads.md) | one bad read proves nothing |
| [slow-writes](slow-writes.md) | each step of the slowest writes, their limit and the rig's share; logging a journal's commits |
| [last-timings](last-timings.md) | 0.4.0 beside 0.3.0, and the commands that users wait for |
| [surges](surges.md) | the slowest writes traced; overlapping staged writes, who goes first on a drive, and a quicker repair |
| [staged-stalls](staged-stalls.md), [late-stores](late-stores.md) | keeping guests from waiting for a store's upkeep, and for its loading |
| [connections](connections.md) | one lasting connection that all lanes share, and dedicated ones for busy peers |
| [runtime](runtime.md), [io-engine](io-engine.md) | the event loop, connections and file I/O |
| [threads](threads.md) | four ways of spreading a node over threads, and the end of the throttle |
| [taking-turns](taking-turns.md) | why an overloaded gateway starved its busiest disks, and nine trials of sharing its thread |
| [ring](ring.md) | writing each byte of the log once, and why a lone write is no quicker |
| [last-frames](last-frames.md) | telling an unwritten frame from a lost one: two ways, and what each costs |
| [keeper-thread](keeper-thread.md) | moving the keeper to a thread without a stale answer; fewer zeros; three ideas that gained nothing |
| [gateway-shards](gateway-shards.md) | a gateway on several threads, and what they must still share |
| [one-thread](one-thread.md) | disks move between those threads, with no takeover, as their load calls for |
| [guest-to-writer](guest-to-writer.md) | one dispatcher for all writers, and what bounds the gateway's CPU |
| [polling](polling.md) | half a core for a node, and what that costs a lone guest |
| [memory](memory.md) | two allocators and a slab |
| [bounds](bounds.md) | cancelling calls, charging trims, and limits in the simulator |
| [disk-state](disk-state.md) | one owner for a disk's state, a permit for each append, and what the simulator checks of it |
| [client-library](client-library.md) | the API's client and the steps of attaching, as a crate that needs no server |
| [csi-driver](csi-driver.md) | ids that outlast names, formatting only on proof, and csi-sanity's results |
| [drivers-api](drivers-api.md) | clones of a disk, labels on snapshots, snapshots that outlive their disk, and following a VM |
| [snapshot-groups](snapshot-groups.md) | one instant for several disks: cuts, pauses, and a decision in the catalog |
| [cinder-driver](cinder-driver.md) | volumes that go by a label, devices after a reboot, and Tempest's results |
| [trash](trash.md) | protection, names in the trash, and counting time without trusting a clock |
| [proxmox](proxmox.md) | when the plugin may take a disk, and a run of Proxmox's own programs |
| [code-layout](code-layout.md) | crates grouped by layer; splitting the gateway's session |
| [smaller-choices](smaller-choices.md) | formats, stalled drives, flattening, limits and scrubbing |

| Speed | |
|---|---|
| [turns](turns.md) | where the slowest writes wait; one fair queue for a node; holders that pass surges on |
| [short-calls](short-calls.md) | appends and confirmations with no task, why that gained little, and where a commit waits |
| [message-cost](message-cost.md) | running messages and file calls to completion, TLS in place, and what gained nothing |
| [small-writes](small-writes.md) | wake-ups, syncs, polling, and a busy neighbour |
| [large-writes](large-writes.md) | through the log, or staged; the drive's ceiling; a busy neighbour |
| [fewer-bytes](fewer-bytes.md) | staging smaller writes, against writing back later |
| [lagging-hosts](lagging-hosts.md) | hosts that answer, but in seconds: as holders, as keepers and as gateways |
| [late-holders](late-holders.md) | staging and write-back round a frozen host or a slow drive; surges |
| [read-path](read-path.md) | shared messages, boot storms, and slow holders |
| [overlapping-writes](overlapping-writes.md) | a relay sends them together, and again as one |
| [misaligned-writes](misaligned-writes.md) | each logs the block that it shares with the next |
| [one-buffer](one-buffer.md) | large requests without copies; why that gained less than expected, and small pages slow a drive |
| [hot-disk](hot-disk.md) | where one disk's thread spends its time |

| Operating it | |
|---|---|
| [commands](commands.md) | tickets make a command safe to repeat |
| [exit statuses](exit-statuses.md) | every command's steps, and why none exits 1 after a change |
| [catalog](catalog.md) | names in sixteen shards, each on a log |
| [api](api.md), [local-cluster](local-cluster.md), [runbook](runbook.md) | operating it |
| [tokens](tokens.md) | TLS and bearer tokens in place of signed requests |
| [changing-the-secret](changing-the-secret.md) | two secrets at once, and an authority that endorses the next |
| [no format 10](no-format-10.md) | an old folder is converted on a peer's word or an operator's, so that no rolling upgrade strands a host |
| [upgrades](upgrades.md) | one format in the epoch, a record of its layouts, and a stand-in for the next release |
| [released-folders](released-folders.md) | keeping a release's bytes for every later one |
| [backups](backups.md) | chains of increments, resuming, and pruning without a lock |
| [one-disks-backups](one-disks-backups.md) | finding one disk's backups among many, and backing a snapshot up |
| [encrypted-backups](encrypted-backups.md) | what is encrypted and what is signed, and keys that change |
| [schedules](schedules.md) | a runner with no state, and expiry that no one clock decides |
| [pruning on proof](pruning-on-proof.md) | why a prune trusts no listing, name or clock, and the seeded test of that |
| [mirrors](mirrors.md) | a copy at a second site that is always whole |
| [snapshot-diff](snapshot-diff.md) | changed ranges from the inodes and the holders' block maps |
| [import](import.md) | a name never stands for part of an image |
| [images](images.md) | converting on import, and never harming an export's target |
| [space](space.md), [renames](renames.md), [watching](watching.md) | what to bill, and freeing what no clone reads; a name that moves between shards; the slow disk, and events |
| [slow-requests](slow-requests.md) | how a node breaks a request's time down, and two rows of the comparison that were wrong at first |
| [ordinary-days](ordinary-days.md) | planned stops, DNS outages, the advertised address, and room for guests |

| Measuring and testing | |
|---|---|
| [bench](bench.md) | the instrument |
| [recorded-guests](recorded-guests.md) | the main load: how it was recorded, and made into a host |
| [six-hosts](six-hosts.md) | measuring on capped links, and the stall before the fault |
| [rig](rig.md) | rows on devices, in storms and among 96 nodes; every run of 0.3.0, and what 0.4.0's fixes cost |
| [where-the-time-goes](where-the-time-goes.md) | the main job beside its limits, and what its requests and its repair wait for |
| [models](models.md), [simulator](simulator.md), [audit](audit.md), [fuzzing](fuzzing.md) | each check, and the bugs that it found |
| [random-restores](random-restores.md) | the simulator's restores, drills and strays |
| [families](families.md) | every feature that shares blocks in one seed, against a model of each block |
| [quicker-ci](quicker-ci.md) | where CI's time goes |

## Bugs

[Each bug has a page](bugs/README.md), with its cause, its fix and its tests. [The leads](leads.md) are suspicions that nobody has settled.

## Lab notes

| Checks and attacks | |
|---|---|
| [promise-checks](promise-checks.md) | each promise's verdict, at each commit that was checked |
| [new-operator](new-operator.md) | six hosts installed, broken, restored and uninstalled by the manual alone, for 0.4.0 |
| [check-of-guests-and-tools](check-of-guests-and-tools.md) | an outsider's saves, migrations, upgrades, imports, backups and bills, for 0.4.0 |
| [folder-checks](folder-checks.md) | anchors, restores, given-up hosts and the upgrade to 0.4.0, tested from outside |
| [outside-data-path](outside-data-path.md) | the stamped log, the short path, moves between threads and an upgrade, under power cuts |
| [outside-release](outside-release.md) | mapped devices, gateway-only nodes and groups of snapshots, under slow hosts and power cuts; the last check of 0.4.0, with upgrades from 0.3.0 |
| [outside-layout-and-drivers](outside-layout-and-drivers.md) | striped disks, the drivers' API, devices, and restores around a running node |
| [outside-schedules](outside-schedules.md) | months of schedules under faults and wrong clocks, the trash, and tampered backups |
| [pairs-of-faults](pairs-of-faults.md) | broken links, new addresses, dead log devices and gateway-only nodes, two at a time |
| [outside-comebacks](outside-comebacks.md) | restores beside 0.3.0, upgrades with faults, the next step after a power cut, and removals beside torn copies |
| [outside-drivers](outside-drivers.md) | the drivers, the trash and backups' keys, read for what they assume and tried under faults |
| [documents-and-promises](documents-and-promises.md) | where the manual of 0.2.0 contradicted or narrowed a promise, and what became of each |
| [audit-results](audit-results.md) | runs up to the last release, with power cuts on separate machines |
| [hunt](hunt.md) | which code has been read for more bugs |
| [new-faults](new-faults.md) | which old bugs the checks can find by themselves |
| [hostile](hostile.md), [migrations](migrations.md) | every attack at once beside a neighbour; real guests moved under random faults |
| [attack-on-eras](attack-on-eras.md) | what the rules of eras assume, and where that fails |
| [attack-on-branches](attack-on-branches.md) | what a fresh reading of branches found |
| [attack-on-clients](attack-on-clients.md) | what the clients' rules assume, and where that failed |
| [attack-on-resuming](attack-on-resuming.md) | five attempts to make a resume lose a write, and what was only read |
| [attack-on-repeated-resumes](attack-on-repeated-resumes.md) | random power cuts with resumes, rejoins, rollbacks and strays, and the one wait that they found |
| [attack-on-freeing](attack-on-freeing.md) | what freeing for clones and renames assume, three findings, and which changed tests were weaker |
| [attack-on-the-data-path](attack-on-the-data-path.md) | what the threads, the transport, shared edges and the relay's merging assume |

| Reviews of the tests | |
|---|---|
| [flaky-tests](flaky-tests.md) | how unreliable tests were found |
| [emulated-guests](emulated-guests.md) | three faults of the emulator that runs the tests' guests |
| [salvage-stops-at-a-hole](salvage-stops-at-a-hole.md) | why a salvage can lose a write that both survivors have |
| [loosened-tests](loosened-tests.md) | fault tests' excuses, and fixes that only a seed had guarded |
| [changed-tests-core](changed-tests-core.md) | whether the fault tests that changed with them are as strict |
| [changed-tests-clients](changed-tests-clients.md) | whether the clients' fault tests are as strict as they were |
| [changed-tests-0.4.0](changed-tests-0.4.0.md) | the same for anchors, the rule of a tenth, single connections and the new CI, and the bug that a larger cluster hid |
| [changed-tests-0.4.1](changed-tests-0.4.1.md) | the same for the fixes of 0.4.1, and two limits on time that were loosened |

| Measurements | |
|---|---|
| [worst-day](worst-day.md) | a freeze, a lost host, a cut rack and a power cut on 10, 15 and 150 machines |
| [fleet-at-its-size](fleet-at-its-size.md) | 600 nodes, 40,000 large disks and 2 million I/Os a second, and where the time goes |
| [earlier-scale](earlier-scale.md) | storms, crowds and fleets at earlier commits |
| [scale](scale.md) | bottlenecks met on separate machines, and the figures that took one-off tools |
| [separate-machines](separate-machines.md) | a host's peak on a dozen small machines, and a limit that choked the keepers |
| [last-races](last-races.md) | the real drive, LTO, the allocator and write-back's window, each by itself |
| [figures-by-commit](figures-by-commit.md) | full-length runs of the rebuilt data path; older ones with Ceph, aged stores and twelve machines |
| [earlier-figures](earlier-figures.md) | the results of 0.1.0 to 0.3.0, of Ceph, and of earlier builds of 0.4.0 |
| [comparisons](comparisons.md) | the runs that the docs no longer show, and how much the machine matters |
| [smooth-load](smooth-load.md) | the first comparison with Ceph, on a load that flattered us |
| [cpu-and-tail](cpu-and-tail.md) | the baseline, and the bottlenecks after it |
| [data-path-plan](data-path-plan.md) | the plan for the data path, with its estimates |

| Inventories | |
|---|---|
| [protocol-cases](protocol-cases.md) | the exact conditions behind the manual's rules |
| [inner-bounds](inner-bounds.md) | every queue and message that a user never meets |
