# Bugs

One file for each: how it showed, its cause, its fix and what that cost, and the tests that show it. Bugs 1 to 86 were known at 6fbfada, and are numbered worst first. The others were found since, and their numbers have gaps.

Each bug that isn't fixed is among the [known issues](../../README.md#known-issues), and unless it says otherwise has a test that is expected to fail: search for `Known issue: bug`.
[The leads](../leads.md) are suspicions that nobody has yet shown or ruled out.

<!-- scripts/known-issues writes this list. -->

| Bug | What a user sees | |
|--:|---|---|
| [1](01-old-roster.md) | after a rollback, a takeover revives a log's former keepers, and saved writes read as zeros | fixed |
| [2](02-removed-voter-forks.md) | A removed voter's old folder and two lost nodes fork the cluster | fixed |
| [3](03-replaced-node-wakes.md) | A replaced node wakes, takes its name back, and lets the old VM overwrite the new one's data | fixed |
| [4](04-deleted-disk-returns.md) | a deleted disk's ended export is served again, with stale data | fixed |
| [5](05-hung-drive-drops-last-copies.md) | a drive hangs for 10 s, and its node drops last copies that nobody has fetched | fixed |
| [6](06-stale-answer-in-write-back.md) | a checkpoint counts a copy that was lost while write-back waited | fixed |
| [7](07-fetched-copy-not-passed-on.md) | health is `ok` with two copies after a draining source goes silent | fixed |
| [8](08-torn-write-back.md) | one power cut during write-back makes saved data unreadable, and stops the disk's writes for good | fixed |
| [9](09-failed-fsync-forgotten.md) | without direct I/O, a failed fsync is forgotten at the restart, and saved writes are lost later | fixed |
| [10](10-blank-reads-cached.md) | without direct I/O, a few seconds of blank reads make all three holders forget an object | fixed |
| [11](11-foreign-objects-in-data.md) | another cluster's objects in `--data` overwrite all three copies, and are served to a different customer | fixed |
| [12](12-foreign-logs.md) | another cluster's logs, in a folder without its identity, make live disks read as zeros | fixed |
| [13](13-emptied-while-running.md) | a folder that is emptied under a running node goes on counting as a copy | fixed |
| [14](14-accept-loss-gives-up-unnamed-keeper.md) | `accept-loss` also gives up any keeper that restarts while it runs | fixed |
| [15](15-accepted-loss-on-stalled-drive.md) | `accept-loss` says that nothing is at stake, and destroys a staged write on a stalled drive | fixed |
| [16](16-unopened-drive-taken-for-drained.md) | `member remove` gives up last copies without `--yes` if their drive hasn't opened | fixed |
| [17](17-given-up-hosts-return.md) | hosts that return after `accept-loss` undo writes that were saved since | fixed |
| [18](18-returning-hosts-replace-blocks.md) | hosts that return after `accept-loss` destroy the data that had survived | fixed |
| [19](19-two-histories-after-rejoin.md) | after a salvage and `--rejoin`, one snapshot reads differently on different nodes | fixed |
| [20](20-unfinished-salvage.md) | after a salvage that didn't finish, a new disk shows another customer's data | fixed |
| [21](21-salvage-loses-hold.md) | a salvage loses a clone's hold, so deleting its image destroys the clone | fixed |
| [22](22-dismissal-forgets-losses.md) | `dismiss-loss` during an ordinary repair lets the last copy be removed without a word | fixed |
| [23](23-migration-repeats-a-write.md) | a vhost-user migration that ends while the source's node is away repeats a saved write | fixed |
| [24](24-old-qemu-writes-again.md) | after a migration, the source's finished QEMU overwrites what the guest has saved since | fixed |
| [25](25-migration-forgets-reads.md) | a restart of the source's node leaves the reads that it had answered out of the migration | fixed |
| [26](26-reads-before-the-dirty-log.md) | after a restart in mid-migration, reads are served before QEMU has sent its dirty log | fixed |
| [27](27-unseen-process.md) | a node that can't see its clients in /proc gives a replaced VM its successor's disk | fixed |
| [28](28-suspend-hides-a-loss.md) | a guest's suspend is taken for a reboot, and its fsync succeeds over a lost write | fixed |
| [29](29-migration-hides-lost-writes.md) | under a bare name, migration hides lost `writeback` writes | fixed |
| [30](30-bare-names.md) | under a bare name, a replaced QEMU that reconnects overwrites saved data, and a flush succeeds over a lost write | fixed |
| [31](31-slow-keepers-cost-a-gateway-its-disk.md) | a healthy gateway loses a bare-name disk when other nodes are slow | fixed |
| [32](32-snapshot-fences-cut-off-client.md) | a snapshot costs a cut-off bare-name guest its answered writes, and its disk | fixed |
| [33](33-replaced-gateway-answers-writes.md) | a replaced gateway whose clock stopped answers `writeback` writes | fixed |
| [34](34-repeated-trims.md) | a guest's repeated trims take gigabytes of its host's memory | fixed |
| [35](35-long-request-freezes-node.md) | a guest with a snapshot attached freezes its node | fixed |
| [36](36-trims-freeze-a-takeover.md) | a guest's discards freeze other hosts when its disk is taken over | fixed |
| [37](37-nbd-client-takes-memory.md) | one NBD client takes gigabytes of memory, by unread replies or by block status | fixed |
| [38](38-eventfd-hangs-node.md) | a compromised QEMU hangs its node for ever | fixed |
| [39](39-memory-shrinks.md) | a compromised QEMU crashes its node, and the core holds every other guest's memory | fixed |
| [40](40-port-for-vms.md) | a VM that reaches its export over TCP can read and write other customers' disks | fixed |
| [41](41-dashboard-secret.md) | the dashboard takes the cluster's secret in a plain-HTTP page, and any local user can take its port | **partly fixed** |
| [42](42-openapi-flood.md) | a stranger's requests for /openapi.json keep the operator out of a node's API | fixed |
| [43](43-retired-newcomers.md) | a power cut and one lost gateway strand its disks until `accept-loss` | fixed |
| [44](44-two-full-keepers.md) | two full keepers and a dead gateway stop a disk, however much room the cluster has | fixed |
| [45](45-refused-writes-jam-keepers.md) | some 25 refused writes on full drives jam the keepers, for every disk | fixed |
| [46](46-full-writeback-disk.md) | a `writeback` disk that fills the cluster can't be opened, trimmed or deleted | fixed |
| [47](47-rollback-on-full-drives.md) | after a rollback on full drives, the disk can't be read | fixed |
| [48](48-slow-keeper.md) | one keeper whose syncs take 1.1 s stops every takeover that needs it | fixed |
| [49](49-stuck-on-sick-gateway.md) | a VM can't be moved off a gateway that is sick in two ways, and health is `ok` | fixed |
| [50](50-mistaken-founder-sticks.md) | After a power cut, an emptied founder with `--bootstrap` can stop every disk for ever | fixed |
| [51](51-unreadable-log-tail.md) | one unreadable sector in one mirror keeps a store from ever opening | fixed |
| [52](52-hung-drive-blocks-restart.md) | with one drive hung in a flush, a node can't be stopped or restarted | **partly fixed** |
| [53](53-failed-start-hangs-guests.md) | a node that keeps failing to start hangs its running vhost-user guests for ever | fixed |
| [54](54-restart-during-a-reboot.md) | a node's restart while a guest reboots hangs that guest for ever | fixed |
| [55](55-save-during-a-restart.md) | a VM that is saved during its node's restart can't be restored | fixed |
| [56](56-boot-before-network.md) | A host that boots before its network never starts its node | fixed |
| [57](57-accept-loss-refused-beside-returned-node.md) | `accept-loss` is impossible while a node that was marked down runs again | fixed |
| [58](58-low-limit-outlasts-resume.md) | after `recovery limit 20`, meant as `20M`, repair sleeps for 13 hours, even after `recovery resume` | fixed |
| [59](59-drain-stops-disks.md) | `member drain` is accepted although it stops every disk | fixed |
| [60](60-live-name-taken.md) | A newcomer replaces a healthy member that it alone can't reach | fixed |
| [61](61-up-after-remove.md) | `kelpie up` can never bring a cluster back after `member remove` | fixed |
| [62](62-relabelled-host.md) | after a `--host` label changes, a log's move sticks, and health is never `ok` | fixed |
| [63](63-patch-dropped-while-moving.md) | a patch that is dropped while it moves between drives keeps health `degraded` | fixed |
| [64](64-recovery-never-ends-after-rejoin.md) | after `--rejoin`, recovery never ends, and `status` tells the operator to delete disks that are whole | fixed |
| [65](65-sole-voter-lost.md) | On three hosts, a removal and a second loss need `accept-loss`, and `status` names a command that is refused | fixed |
| [66](66-refused-deletes.md) | days of refused deletes in a full cluster make a log too long to take over | fixed |
| [67](67-ok-after-check-found-rot.md) | health says "Everything has three copies" after `check` has found one good copy, or none | fixed |
| [68](68-check-excuses-rotten-patch.md) | `kelpie check` passes with a block rotten in all three copies of a patch | fixed |
| [69](69-false-alarm-at-removal.md) | `member remove` falsely says that saved writes would be lost | fixed |
| [70](70-search-stops-at-unreadable-copy.md) | a read fails although running nodes have the block | fixed |
| [71](71-two-short-outages.md) | two outages of 15 s fail a reserved VM's writes after 10 s | fixed |
| [72](72-slow-reader.md) | a stall of 2 s fails a slow reader's requests 27 s later, on a healthy cluster | fixed |
| [73](73-paused-client.md) | a gateway hangs up on a live client that is paused for 30 s, and gives its disk away | fixed |
| [74](74-slow-start-fails-requests.md) | a start of over 25 s gives vhost-user guests I/O errors | fixed |
| [75](75-limits-at-a-destination.md) | at a migration's destination, a wait for the disk's limits ends in errors | fixed |
| [76](76-qemus-own-queue.md) | in an outage, 64 writes that QEMU's NBD driver has queued wait up to 100 s | fixed |
| [77](77-outages-add-up.md) | with under 2 GiB free for the spool, short outages add up and fail writes early | **partly fixed** |
| [78](78-deep-queue-is-late.md) | a deep NBD queue waits over 30 s | **partly fixed** |
| [79](79-write-fails-in-last-challenge.md) | a bare-name write fails with no fault, during its last challenge | fixed |
| [80](80-snapshot-refused-while-node-is-silent.md) | a snapshot or migration is refused while a reserved `writeback` disk's node is silent | fixed |
| [81](81-sick-bystander.md) | a sick bystander makes a move between healthy nodes take 10 to 20 s | fixed |
| [82](82-export-of-a-long-hole.md) | `disk export` to a pipe always fails if a hole takes 120 s to write | fixed |
| [83](83-bad-leaf-costs-drive.md) | one unreadable leaf takes its whole drive out of service | fixed |
| [84](84-staged-copy-buried.md) | the store's writer buries a staged copy that it has answered for, and then miscounts | fixed |
| [85](85-idle-nbd-guest.md) | under libvirt 9.0, an idle NBD guest pauses long after its node's restart | **open** |
| [86](86-forwarded-read-as-a-client.md) | `detach` is refused as in use after its client has left | fixed |
| [90](90-two-of-three-cut-off-and-given-up.md) | Two of three hosts that were given up while only cut off can fork the cluster | fixed |
| [99](99-two-histories-on-surviving-holder.md) | after a salvage, copies can disagree with a holder that survived | fixed |
| [108](108-lingering-descriptor.md) | a compromised QEMU freezes its node by sending it a socket that is slow to close | fixed |
| [111](111-restart-strands-a-migration.md) | a node's restart at the end of a vhost-user migration leaves the guest stranded | fixed |
| [112](112-suspended-guest-moves.md) | a guest that is moved while it is suspended has its fsync succeed over a lost write | fixed |
| [113](113-snapshot-blocks-migration.md) | a VM that has a snapshot over vhost-user can't be migrated or saved | fixed |
| [114](114-huge-pages-refused.md) | a VM with huge pages, or with its memory in a file, can't use vhost-user | fixed |
| [115](115-delete-under-a-silent-gateway.md) | a delete or rollback goes ahead under a bare name's client whose gateway is silent | fixed |
| [116](116-command-skips-the-gateway.md) | a rollback goes ahead under a healthy client, if another command has just made it possible | fixed |
| [117](117-late-answers-pass-for-silence.md) | a gateway whose round trips take 0.3 s loses its bare-name disk | fixed |
| [119](119-foreign-files-beside-a-good-label.md) | another cluster's `store-*` or `wal*`, copied beside a good identity and label, are served | fixed |
| [120](120-rejoin-erases-before-refusing.md) | `--rejoin` erases a removed folder's logs, and only then refuses another cluster's `--join` | fixed |
| [121](121-late-merge-unreported.md) | a patch that lands after its stalled drive has returned goes unnoticed | fixed |
| [123](123-ok-while-paying-for-a-fetch.md) | under a low limit on recovery, health is `ok` with one copy | fixed |
| [124](124-seen-damage-forgotten.md) | health returns to `ok` with a copy that a check has found rotten | fixed |
| [125](125-ok-just-after-a-report.md) | health is `ok` for a moment with two copies, just after a lost drive is reported | fixed |
| [127](127-keeper-restored-long-ago.md) | a keeper that was restored long ago, and left switched off, helps two rollbacks bring an old log back | fixed |
| [128](128-old-roster-after-removal.md) | removing the nodes that a disk waits for has it served as of a backup, with no salvage | fixed |
| [129](129-deleted-disk-at-stake.md) | `member remove` says that a deleted disk would lose saved writes | fixed |
| [130](130-removed-a-second-time.md) | after two rollbacks, removing a long-gone node a second time brings the old cluster back | fixed |
| [131](131-bare-accept-loss-takes-a-restarting-node.md) | `accept-loss --yes` without names gives up a node that fell silent after the preview | fixed |
| [132](132-rejoin-misses-a-copy-that-is-out.md) | hosts that rejoin destroy surviving blocks whose only copy is on a node that is out | fixed |
| [135](135-power-cut-needs-an-operator.md) | With three or four voters, a power cut needs an operator, and with three so does any reboot | **open** |
| [136](136-five-voters-rolled-back-with-former-ones.md) | Five voters fork if two are rolled back and three that had left come back without their memory of it | fixed |
| [137](137-removed-node-takes-namesakes-disk.md) | A removed node wakes, and its old VM writes to the disk of a new node with its name | fixed |
| [138](138-out-early.md) | A node is put out before `--repair-after` has passed | fixed |
| [139](139-drain-without-pauses.md) | a guest waits over a second while a drive is drained onto a slow one | fixed |
| [140](140-advice-to-remove-a-running-node.md) | `status` calls an emptied, running node "not answering", and advises removing it | fixed |
| [141](141-sigterm-without-keepers.md) | a SIGTERM loses a reserved `writeback` disk's answered writes if its keepers are gone | fixed |
| [142](142-long-read-hangs-up.md) | a long read with simple replies that fails midway makes the gateway hang up | **partly fixed** |
| [143](143-false-last-copies-after-a-power-cut.md) | after a power cut, a harmless removal is said to take a disk's last copies | fixed |
| [144](144-rejoin-trusts-an-unread-copy.md) | hosts that rejoin drop the last good copies of a block that has rotted unread | fixed |
| [145](145-rejoin-drops-a-copy-before-it-is-used.md) | hosts that rejoin drop the last good copies of a block that the survivor could not mend | fixed |
| [146](146-salvage-without-room.md) | a disk that is salvaged with no room for its latest writes can't be read | fixed |
| [147](147-flattened-clone-waits-for-its-parent.md) | a flattened clone's commands wait for its former parent | fixed |
| [148](148-newest-roster-passes-for-old.md) | a power cut soon after a node returns from being out stops logs that lost nothing | fixed |
| [150](150-small-set-of-keepers-forks.md) | Two removed keepers of three or four serve stale data once the rest are rolled back | fixed |
| [151](151-former-node-writes-through-unaware-keepers.md) | A replaced node's old VM writes to its successor's disk, if the keepers haven't heard of the replacement | fixed |
| [152](152-ok-on-reports-from-before-the-epoch.md) | `status` says `ok` on reports that were made before every node had the epoch | fixed |
| [153](153-node-and-copy-take-turns.md) | After a node and a copy of its folder have taken turns, health never returns to `ok` | fixed |
| [154](154-replaced-though-other-voters-reach-it.md) | A newcomer replaces a member that it and one voter can't reach | fixed |
| [155](155-new-disk-takes-a-forgotten-log.md) | a new disk can come with the data of one that the catalog has forgotten | fixed |
| [160](160-last-copies-missed-after-a-checkpoint.md) | after a power cut, hosts that have a saved write's last copies are not said to | fixed |
| [161](161-accept-loss-skips-sick-nodes.md) | `accept-loss` succeeds, and leaves a disk stopped whose last keeper is sick | fixed |
| [162](162-exit-on-rejoin.md) | a node that is started with `--rejoin` exits | fixed |
| [163](163-salvaged-roster-taken-for-old.md) | a log that has been salvaged needs a second `accept-loss` | fixed |
| [165](165-no-room-for-inherited-tail.md) | a disk stops if a keeper is lost while no other host has room for its latest writes | **partly fixed** |
| [166](166-too-many-opens-while-full.md) | after thousands of connections or commands on full drives, a disk can't be opened | **partly fixed** |
| [167](167-pieces-need-room-to-be-read.md) | on full drives, blocks of an object that is in two pieces can't be read | fixed |
| [175](175-qemu-fills-holes.md) | a compromised QEMU has its node allocate memory without limit | fixed |
| [176](176-many-processes-slow-the-node.md) | a compromised QEMU slows its node, by forking and connecting again and again | fixed |
| [177](177-descriptors-left-unread.md) | a compromised QEMU keeps every other vhost-user guest of its node from starting its disk | fixed |
| [178](178-slow-hole-freezes-node.md) | a compromised QEMU freezes its node by punching a hole in its guest's memory | fixed |
| [185](185-takeovers-beside-a-slow-newcomer.md) | after two folders are lost, takeovers beside a slow drive can go on failing | fixed |
| [186](186-slow-keeper-fills-its-lane.md) | a slow keeper with very many logs being taken over seems silent | fixed |
| [200](200-rejoin-discards-what-another-host-has.md) | a host that rejoins writes off a block that the next one has intact | fixed |
| [201](201-rejoin-keeps-a-lost-records-block.md) | which blocks a rejoin brings back depends on the order of the hosts | fixed |
| [202](202-rejoin-trusts-its-own-bad-read.md) | a host that rejoins drops the last good copy of a block after a few seconds of bad reads | fixed |
| [203](203-gateway-without-its-address-taken-for-gone.md) | a rollback goes ahead under a client whose paused gateway's address has been given away | fixed |
| [204](204-last-copies-of-replaced-blocks.md) | a removal is said to take last copies that the disk no longer needs | fixed |
| [205](205-reboot-does-not-end-a-loss.md) | a vhost-user VM that has lost cached writes needs an operator before it can boot | fixed |
| [206](206-ring-without-its-random-number.md) | a vhost-user guest runs with stale pages, or is stranded, depending on what its ring holds | fixed |
| [207](207-guest-lost-at-both-ends.md) | a crash of the destination's node leaves a vhost-user guest that can run at neither end | fixed |
| [208](208-guest-evicts-hand-overs.md) | a guest that keeps resetting its snapshot's device strands other guests of that disk's snapshots | fixed |
| [220](220-evacuation-cannot-reseat.md) | a disk stops if a host reboots while its log is being evacuated to it | **partly fixed** |
| [230](230-read-waits-for-a-refused-write.md) | on full drives, a read waits for a write that finds no room, and can fail with it | **partly fixed** |
| [231](231-staged-write-stays-lost.md) | a large write stays lost after the hosts that have it rejoin | fixed |
| [240](240-sole-voter-removed-by-a-stale-survivor.md) | A `member remove` without `--yes`, at one rolled-back node, replaces the cluster's epoch with an old one | fixed |
| [241](241-three-copies-beside-sound-voters.md) | Three keepers on copies serve a disk as of their backups, once sound voters have listed them | fixed |
| [242](242-slow-node-called-silent.md) | The first `status` of an epoch calls a slow node silent | fixed |
| [245](245-young-request-fails-with-an-old-one.md) | a new NBD request can fail because an old one has just timed out | **partly fixed** |
| [246](246-slow-disk-is-refused.md) | after an outage, a deep NBD queue on a slow disk is refused for ever | **partly fixed** |
| [247](247-lost-append-after-a-stall.md) | after a keeper's drive has stalled once, one lost message holds a disk up for many seconds | fixed |
| [250](250-unread-tethers-pile-up.md) | a migration's compromised destination QEMU can keep other vhost-user guests from starting their disks | fixed |
| [251](251-rejoin-brings-back-an-overwritten-block.md) | a host that rejoins brings back a block that had been overwritten | fixed |
| [260](260-rejoin-frees-a-snapshot.md) | hosts that rejoin destroy a snapshot's blocks that had survived | fixed |
| [261](261-enlarged-buffers-hold-more-descriptors.md) | a compromised destination QEMU can leave far more descriptors unread than a socket usually holds | fixed |
| [270](270-replaced-writer-reports-full-drives.md) | `status` says for ever that writes are held up by full drives, when there is room | fixed |
| [280](280-deposed-writer-dates-old-roster.md) | a writer that wakes from a long pause helps two rollbacks bring an old log back | fixed |
| [281](281-removal-beside-restored-keepers.md) | beside keepers on copies of their folders, removing the hosts that have a disk's last writes passes as harmless | fixed |
| [282](282-last-voter-removes-the-others.md) | one voter of three that was rolled back removes the other two without `--yes`, and every disk goes back | fixed |
| [283](283-stopped-disk-deleted-under-a-client.md) | a stopped disk is deleted under a client whose gateway is silent | fixed |
| [284](284-power-cut-waits-for-one-host.md) | after a power cut, one host that stays down stops disks until an operator acts | **open** |
| [285](285-returning-gateway-misdates-a-log.md) | a power cut just after a gateway returns from being out leaves its disk needing `accept-loss` | fixed |
| [286](286-hung-voter-cannot-be-removed.md) | a voter whose drive hangs in the middle of a round can't be removed until it is stopped | fixed |
| [287](287-first-confirmation-fails.md) | when a dead host of three is replaced at a new address, the first `confirm-voter` exits 3 | fixed |
| [295](295-bare-name-blocks-migration.md) | a VM that has a disk by its bare name over vhost-user can't be migrated or saved | fixed |
| [296](296-stranded-requests-wait.md) | a stranded vhost-user guest's requests wait for ever | fixed |
| [297](297-held-guest-writes-another-disk.md) | a stranded guest with two vhost-user disks may get only errors from one when it is resumed at its source | fixed |
| [298](298-full-filesystem-tears-a-note.md) | a full filesystem lets a replaced VM reach its successor's disk | fixed |
| [299](299-blocked-qemu-unreported.md) | a QEMU that its node's restart has blocked goes unreported if anything connects to its socket | fixed |
| [305](305-timeout-blames-nodes.md) | a request that only queued for too long says that too few nodes answered | fixed |
| [306](306-qemus-outages-add-up.md) | outages that follow each other closely add up for a guest that keeps QEMU's 16 requests busy | **partly fixed** |
| [307](307-flushed-guest-gets-errors.md) | a `writeback` VM that had flushed everything gets only errors after its node crashes | fixed |
| [325](325-promoted-write-on-a-draining-node.md) | a large write can't be read, or is written off by a salvage, although a draining node has it | fixed |
| [326](326-failed-front-end-loses-cached-writes.md) | a node whose front end fails exits without saving cached writes | fixed |
| [327](327-unreadable-map-ends-nodes.md) | one block map on bad sectors ends its node, or all three, unless another holder has a perfect copy | fixed |
| [328](328-damaged-far-copy-hides-pieces.md) | a read fails although draining nodes have the block | fixed |
| [329](329-no-holes-no-reuse.md) | on a file system that can't punch holes, deleted data takes space for ever | fixed |
| [330](330-salvage-trusts-bad-reads.md) | `accept-loss` writes off a large write whose last holder has bad reads at that moment | fixed |
| [345](345-bench-drops-early-requests.md) | `kelpie bench` offers less than its rate if its threads start late | fixed |
| [346](346-shortlist-of-one.md) | a look-up of one or two nodes can differ from the full ranking | fixed |
| [347](347-stopped-delete-unknown.md) | deleting a stopped disk on a healthy cluster can end with an unknown outcome | fixed |
| [360](360-paused-migration-misses-restarts.md) | a vhost-user guest that was migrated while paused hangs at its node's next restart | fixed |
| [361](361-freed-qemu-gets-errors.md) | a guest that migrates while its vhost-user device is reset gets only errors afterwards | fixed |
| [362](362-suspended-guest-lacks-pages.md) | a guest that suspends during a migration, while its node is away, is served with stale memory | fixed |
| [370](370-flushes-hold-up-commands.md) | while write-back has no room, a `writeback` VM's flushes hold up commands for its disk | fixed |
| [380](380-reserved-stopped-disk-deleted.md) | a stopped disk can be deleted while it is reserved | fixed |
| [381](381-move-begun-before-the-news.md) | a power cut just after a long partition ends leaves a disk needing `accept-loss` | fixed |
| [382](382-harmless-removal-needs-yes.md) | some removals that lose nothing need `--yes` | **open** |
| [390](390-rejoin-drops-a-clones-blocks.md) | hosts that rejoin drop the last copies of a clone whose snapshot was lost | fixed |
| [391](391-lost-deletion-shadows-a-snapshot.md) | a host that rejoins drops a snapshot's last good block, if the snapshot's deletion was lost | fixed |
| [392](392-staged-write-needs-the-inode.md) | a large write to a disk that has lost a part of its inode can't be read after a restart | fixed |
| [400](400-damaged-piece-serves-nothing.md) | on full drives, one bad block makes the rest of an object that is in pieces unreadable | fixed |
| [420](420-salvage-waits-for-a-rotten-staged-block.md) | after `accept-loss`, write-back waits without end for a large write whose last copy has rotted | fixed |
| [430](430-salvage-shows-a-lost-write.md) | after `accept-loss`, a lost write shows although an earlier one doesn't | fixed |
| [431](431-accept-loss-never-ends.md) | `accept-loss` never succeeds for a disk whose five keepers are all lost | fixed |
| [440](440-voter-moves-twice.md) | a voter that moves twice is never found by a newcomer behind a broken link | fixed |
| [450](450-salvage-waits-for-an-uncommitted-pointer.md) | after `accept-loss`, a disk takes no writes because of a large write that was never saved | fixed |
| [451](451-each-start-drops-a-staged-write.md) | a store whose data is damaged forgets a staged copy that its last start had shown | fixed |
| [460](460-two-hosts-vouch-for-a-block.md) | a block that two hosts vouch for stays an error if they rejoin in the wrong order | fixed |
| [461](461-salvage-forgets-cached-writes.md) | a salvage forgets that a vhost-user guest may have lost cached writes | fixed |
| [462](462-clone-forgets-a-loss.md) | a clone forgets that its disk's vhost-user guest lost writes | fixed |
| [470](470-kill-tears-a-long-note.md) | a kill tears a long note beside a socket, which could let a replaced VM reach its successor's disk | fixed |
| [471](471-rejoin-drops-cached-writes.md) | a removed node with `--rejoin` starts again without saving its cached writes | fixed |
| [480](480-check-trusts-an-old-search.md) | across a broken link, `check` says that a node doesn't answer although a relay reaches it | fixed |
| [481](481-slow-qemu-reported-silent.md) | a QEMU that is slow to start stays reported as having missed its node's restart | fixed |
| [500](500-stray-drive-after-a-salvage.md) | after `accept-loss`, adding a lost host's drive destroys the data that had survived | fixed |
| [501](501-stale-list-of-sockets.md) | a restored node gives a VM the disk that its socket's path once had, or turns a running VM away | fixed |
| [502](502-export-writes-its-message-into-the-image.md) | an export to `/dev/fd/1` has its closing message in the image | fixed |
| [503](503-down-on-a-copy.md) | `kelpie down` on a copy of a folder stops the original's cluster | fixed |
| [504](504-check-calls-moving-data-lost.md) | while data moves to new hosts, `check` says that it is lost | fixed |
| [505](505-silent-gateway-slows-its-successor.md) | after a gateway goes silent under large writes, its successor's reads fail | fixed |
| [506](506-formats-changed-in-place.md) | two builds with different records both call themselves format 8, and an upgrade between them ruins every log | fixed |
| [507](507-patch-on-another-drive-is-hidden.md) | on full hosts with several drives, reads fail with two hosts down | fixed |
| [508](508-survey-of-a-large-disk-never-ends.md) | after a restart of every node, health stays `degraded` while a guest writes all over a large disk | fixed |
| [510](510-closed-write-in-a-migration.md) | in a migration, a closed connection's write lands on data saved through the other node | fixed |
| [511](511-detached-qemu-returns.md) | a later `migrate` lets in a QEMU that `detach --force` cut off | fixed |
| [512](512-qemu-away-for-a-detach.md) | a later `migrate` lets in a QEMU that was away for an unforced `detach` | fixed |
| [520](520-check-calls-trimmed-data-lost.md) | after a trim on full drives, `check` says that data is lost | fixed |
| [521](521-deleting-snapshots-frees-nothing.md) | on full drives, deleting snapshots frees nothing if the guest made large writes | fixed |
| [522](522-snapshot-on-full-drives-cannot-be-read.md) | a snapshot that is taken on full drives can't be opened | fixed |
| [523](523-clone-waits-for-room.md) | a snapshot that is taken on full drives can't be cloned, and the error blames missing nodes | **partly fixed** |
| [530](530-failed-import-keeps-the-cluster-full.md) | an import that doesn't fit leaves the cluster full, and its draft can't be deleted for another minute | fixed |
| [531](531-a-low-limit-fails-an-export.md) | `disk export` fails on a healthy cluster if the disk has a low limit | fixed |
| [532](532-throttled-client-delays-a-stop.md) | one throttled client makes its node take 30 s to stop, while the other guests are already cut off | fixed |
| [533](533-reconnecting-refills-the-burst.md) | reconnecting refills a disk's burst, so its caps don't hold | fixed |
| [534](534-requests-over-32-mib.md) | an NBD read or write of over 32 MiB is refused | fixed |
| [535](535-racing-deletes.md) | a delete that loses a race may exit 3 on a healthy cluster | fixed |
| [540](540-fetch-passes-a-lifted-shadow.md) | a fetch that is under way while a host rejoins can bring back an overwritten block | fixed |
| [550](550-unbound-guest-lacks-pages.md) | a guest that unbinds its driver during a migration, while its node is away, runs with stale memory | fixed |
| [560](560-shard-with-no-keeper-left.md) | a catalog shard whose keepers are all lost never comes back | fixed |
| [570](570-forced-out-host-renamed.md) | a host that was detached by force gets its old QEMU back in under another name | fixed |
| [580](580-flatten-fills-the-cluster.md) | an import that fits only once fills every drive with its flatten | fixed |
| [590](590-destroyed-vhost-qemu-writes.md) | in a migration, a destroyed vhost-user QEMU's write lands on data saved through the other node | fixed |
| [591](591-live-client-is-hung-up-on.md) | in a migration, a running gateway hangs up on a live NBD client | **partly fixed** |
| [600](600-two-logs-name-one-path.md) | after two attaches have raced and the node has crashed, a VM's socket serves another disk | fixed |
| [601](601-restored-node-hangs-up-on-a-guest.md) | a restored node hangs up on a running vhost-user guest if its path once had another disk | fixed |
| [602](602-interrupted-export-keeps-its-disk.md) | an interrupted export of a capped disk keeps the disk for minutes | fixed |
| [603](603-limits-delay-a-destinations-stop.md) | a disk's limits make a migration's destination take 30 s to stop | fixed |
| [604](604-unknown-clients-pass-as-one.md) | a node in a container gives a VM the disk that a stale note names | fixed |
| [605](605-attach-at-a-forgotten-path.md) | a node that has yet to recall a VM's socket lets another disk be attached at its path | fixed |
| [610](610-check-names-bytes-of-paused-hosts.md) | `check` names bytes as lost while their former homes are paused | fixed |
| [611](611-survey-calls-a-full-disk-harmed.md) | after a restart on full drives, `status` says that data is lost | fixed |
| [612](612-creates-take-the-keepers-reserve.md) | creating disks on full drives uses up the room for opening and deleting others | fixed |
| [613](613-force-clears-another-hosts-mark.md) | forcing a migration to a new host lets another host's old QEMU back in | fixed |
| [614](614-cut-off-client-counts-as-gone.md) | an NBD client that is cut off behind waiting writes is taken to have left | fixed |
| [615](615-failed-creations-keep-health-degraded.md) | failed tries at creating disks keep health from being ok | fixed |
| [620](620-removed-drive-comes-back.md) | a removed drive comes back at the next restart | fixed |
| [621](621-late-removal-after-refusal.md) | a `member remove` that exited 3 takes effect after its repeat was refused | **partly fixed** |
| [622](622-limits-at-once.md) | of two `disk limit` commands at once, one is silently undone | fixed |
| [623](623-new-disks-said-to-be-lost.md) | `member remove` says that disks would be lost, if they are created while it runs | fixed |
| [624](624-attach-beside-removal.md) | `disk attach` and `member remove` of that node both succeed | fixed |
| [625](625-up-waits-for-an-unadmitted-node.md) | `kelpie up` doesn't bring three nodes back if one waits to be admitted | fixed |
| [627](627-old-draft-left-in-silence.md) | a repeated import leaves the old draft, and says nothing | fixed |
| [628](628-flatten-spins.md) | `disk flatten` spins for ever on a disk that has lost an inode page | fixed |
| [629](629-draining-host-does-not-count.md) | five hosts don't ride out two failures while one of them is draining | **open** |
| [630](630-tail-snapshot-after-a-silent-gateway.md) | a snapshot that was taken on full drives gives read errors once its disk's gateway goes silent | fixed |
| [631](631-sudden-fill-spends-the-reserve.md) | if another program suddenly fills roomy drives, no disk opens and nothing can be deleted | fixed |
| [632](632-inherited-tails-outgrow-the-cache.md) | on full drives, a gateway's memory grows with each disk that it takes over | **partly fixed** |
| [633](633-dead-waiting-client-keeps-its-disk.md) | a dead `--outage wait` client with a deep NBD queue keeps its disk | **partly fixed** |
| [640](640-cancelled-migration-leaves-a-doubt.md) | after a cancelled migration and a restart of the source's node, a VM that boots at the destination is held | fixed |
| [641](641-second-migration-after-a-loss.md) | a vhost-user guest that has lost cached writes is stranded by its second migration | fixed |
| [660](660-stray-beside-a-survivors-drive.md) | a new node that is given a lost host's drive and a survivor's destroys the data that had survived | fixed |
| [661](661-stalled-data-store-misses-a-salvage.md) | a data directory's store that is stalled during `accept-loss` later destroys the data that had survived | fixed |
| [662](662-survivors-spread-lost-blocks.md) | a block that could be read after `accept-loss` becomes an error when recovery catches up | fixed |
| [663](663-path-of-a-nameless-disk.md) | after `accept-loss`, a node gives the socket of a disk that lost its name to another disk | fixed |
| [664](664-lost-listing-of-a-reservation.md) | after `accept-loss`, the catalog may lack a reservation, and its path can go to another disk | fixed |
| [665](665-flatten-strands-a-guest.md) | a flatten keeps a vhost-user guest from going back to its migration's source | fixed |
| [666](666-patch-on-a-second-drive.md) | a node denies having a write that is in a patch on its second drive | fixed |
| [667](667-list-lacks-a-reservation.md) | after `accept-loss`, `disk list` may lack a reservation that still holds | fixed |
| [668](668-list-keeps-a-lost-change.md) | after `accept-loss`, `disk list` may keep a reservation or a size that the disk has lost | fixed |
| [670](670-bare-name-reads-fail-while-logged.md) | a vhost-user device with a bare name has its reads failed while its pages are logged | fixed |
| [690](690-folder-under-another-members-name.md) | a member's folder that starts under another member's name ends that member, and saved writes are lost | fixed |
| [691](691-ok-before-a-replacement-is-on-record.md) | health is `ok` before the epoch records that a replaced or removed node has been done without | fixed |
| [692](692-status-fears-for-a-deleted-disk.md) | `status` says that a harmless removal takes `accept-loss`, because of a deleted disk | fixed |
| [700](700-later-files-after-a-restore.md) | After a cluster is restored to a backup, one host with later files overwrites saved writes | fixed |
| [701](701-short-store-counts-as-good.md) | Health is `ok` for a node whose data file is missing, cut short, or from a backup of a running node | fixed |
| [702](702-a-stray-stops-the-cluster.md) | One host from the other side of a restore stops every healthy node, and each is told to empty itself | fixed |
| [703](703-early-confirmation-locks-out.md) | an early `confirm-voter` locks out hosts that were restored with their cluster | **partly fixed** |
| [710](710-three-unmounted-hosts.md) | three hosts that start before their data file system is mounted lose saved writes | fixed |
| [711](711-unmounted-beside-a-dead-host.md) | hosts that start unmounted while another is dead can lose saved writes | fixed |
| [712](712-copies-return-before-the-salvage.md) | lost hosts or drives that come back before `accept-loss` destroy the data that had survived | fixed |
| [713](713-third-folder-waits-for-itself.md) | a third empty folder that has gone out is never admitted while it runs | fixed |
| [720](720-rot-in-keepers-files.md) | rot in running keepers' files adds up under `ok`, and can lose every disk | fixed |
| [721](721-drain-without-room.md) | a drain whose data can't fit fills every other host, and guests get `ENOSPC` | fixed |
| [722](722-ticket-of-another-disk.md) | with another disk's ticket, the API changes that disk instead of the one named | fixed |
| [723](723-backup-from-before-a-rejoin.md) | a node that was removed and rejoined won't start on an older backup | **open** |
| [724](724-strangers-take-all-descriptors.md) | with a low limit on open files, idle connections crash a node or fail its drives | fixed |
| [725](725-reread-that-fails.md) | a keeper's files that can't be reread leave health `ok`, and are never mended | fixed |
| [726](726-segments-cut-short.md) | segments that are cut short under running keepers add up under `ok` | fixed |
| [730](730-save-in-an-outage.md) | a vhost-user VM that is saved during an outage can't be restored | fixed |
| [731](731-detach-under-a-paused-vm.md) | a plain `detach` goes through under a paused vhost-user VM | fixed |
| [732](732-first-start-after-a-restart.md) | a VM that has yet to run when its node restarts gets only errors | fixed |
| [733](733-removed-socket.md) | a repeated `attach` succeeds although its socket has been removed | fixed |
| [734](734-called-off-by-detach.md) | after a migration is called off with `detach`, the VM's next boot is held | fixed |
| [740](740-deleted-disks-said-to-be-at-stake.md) | `member remove` asks for `--yes` over a disk that is deleted while it runs | fixed |
| [750](750-backups-made-in-turn.md) | After a restore from backups made one host at a time, new writes read as old data, or as another disk's | fixed |
| [751](751-trim-after-a-move.md) | after a restore or a move of all folders, a full cluster refuses trims | fixed |
| [760](760-later-snapshot-of-the-same-name.md) | after its node's restart, a vhost-user guest reads a later snapshot of the same name | fixed |
| [761](761-guest-resumes-over-a-rollback.md) | a vhost-user guest with a bare name carries on over a rollback | fixed |
| [762](762-quick-pause-in-a-live-save.md) | after a quick pause during a live save, the VM's next boot is held | fixed |
| [763](763-suspended-guest-under-a-bare-name.md) | a suspended vhost-user guest wakes to other data under its bare name | fixed |
| [765](765-limits-hold-the-last-flush.md) | after a QEMU dies on a limited `writeback` disk, the next can't start for up to 25 s | fixed |
| [766](766-killed-during-a-copy.md) | after QEMU is killed during a live save or a migration, the VM's next boot is held | fixed |
| [767](767-migrating-back-needs-force.md) | migrating back to a node whose NBD QEMU was killed needs `--force` | fixed |
| [770](770-retain-is-quadratic.md) | many snapshots of a region that is written and trimmed get healthy nodes marked down | fixed |
| [771](771-block-map-has-no-bound.md) | an object's block map grows with its snapshots, and is loaded whole | fixed |
| [772](772-damaged-bytes-are-not-named.md) | `check` doesn't say which bytes are gone if every copy is damaged | fixed |
| [773](773-damage-cannot-be-dismissed.md) | `dismiss-loss` can't make health `ok` if every copy is damaged | fixed |
| [774](774-renamed-node-refuses-its-vms.md) | a node that restarts under another name refuses its VMs | fixed |
| [775](775-drive-add-exits-1.md) | `drive add` exits 1, although the drive stays listed and may be served later | fixed |
| [780](780-ok-just-before-a-stall.md) | health is `ok` in the moments before a node is marked down for its drive | fixed |
| [781](781-paused-node-blamed-for-its-drive.md) | a busy node that is paused twice is said to have a stalled drive | fixed |
| [840](840-saved-guest-fits-a-restored-disk.md) | a VM that was saved after the backups runs on the restored disk | fixed |
| [860](860-suspended-guest-is-not-checked.md) | a guest that was saved while suspended can be restored over newer data | fixed |
| [880](880-branch-ends-a-snapshots-url.md) | a branch ends the URL of a snapshot that is only in the log | fixed |
| [881](881-one-absent-host-stops-all-freeing.md) | after a power cut, no disk frees anything while one shard of the catalog waits | **open** |
| [882](882-merging-spoils-backups-made-in-turn.md) | merging spoils backups that are made in turn, even of an idle disk | fixed |
| [890](890-answered-growth-is-hidden.md) | a write just after a resize can fail as past the disk's end, and so can an import | fixed |
| [900](900-fences-keep-a-leaver-from-retiring.md) | a keeper that missed its retirement stays while its node keeps taking the log over | fixed |
| [901](901-voter-from-before-the-era-is-stuck.md) | a voter from before the era can't catch up while it misses one of the others | fixed |
| [910](910-later-folder-before-the-era.md) | a later folder is taken for news until the era has begun, though disks are served | fixed |
| [911](911-lost-hosts-of-an-unheard-era.md) | lost hosts are locked out if the survivors never heard of their era | fixed |
| [912](912-one-loss-accepted-twice.md) | `accept-loss` at two nodes at once splits the survivors | fixed |
| [913](913-drills-on-few-hosts.md) | the folders of a drill on three hosts or fewer draw the real cluster in | fixed |
| [914](914-a-drills-folder-stops-a-rebooted-cluster.md) | one folder of a drill stops a cluster that is coming back from a power cut | fixed |
| [915](915-a-late-host-hears-only-a-stray.md) | a late host that hears only a stray becomes one | fixed |
| [916](916-a-drill-that-made-no-epoch.md) | `status` advises an `accept-loss` that takes up a drill's log | fixed |
| [917](917-later-folders-complete-a-stranded-log.md) | later folders bring undone writes back to a disk that a restore left stranded | fixed |
| [918](918-a-forced-era-serves-later-drives.md) | a restore that needs `accept-loss` lets in later drives of any epoch | fixed |
| [920](920-uncommitted-last-writer.md) | a destination's relay was fenced by a write that never happened | fixed |
| [930](930-emptied-voter-cannot-vouch.md) | members that missed an era of three voters stay behind once one of those is emptied | fixed |
| [950](950-homes-pass-a-dead-copy-to-and-fro.md) | after a salvage, homes pass a dead copy to and fro | fixed |
| [960](960-stale-voter-at-a-new-address.md) | a voter that went back to before the era, and then moved, was never found | fixed |
| [961](961-check-gives-up-on-a-busy-home.md) | `check` reported missing copies that were waiting for a slow drive | fixed |
| [962](962-futile-fits.md) | the surveyor fitted weights in vain, every second | fixed |
| [1000](1000-a-removal-that-few-remember-needs-an-operator.md) | a removal that fewer than three hosts remember needs an operator | **open** |
| [1001](1001-an-undone-proposal-removes-a-running-node.md) | a later folder's unfinished proposal removes a running node | fixed |
| [1002](1002-a-later-folder-outruns-a-decided-era.md) | a later folder outruns an era that is decided but not yet heard of | fixed |
| [1003](1003-a-disputing-host-is-silenced-by-held-calls.md) | a host that disputes an era is silenced by the calls that it holds | fixed |
| [1040](1040-saved-guests-that-carry-no-stamp.md) | some saved guests carry nothing by which to check their disk | **partly fixed** |
| [1060](1060-600-starved-nodes-are-slow-to-return.md) | 600 nodes on 32 cores miss the goal after a power cut | **partly fixed** |
| [1080](1080-questions-to-a-dead-writer.md) | questions to a dead writer can fill the control lanes | fixed |
| [1140](1140-idle-guest-migrates-back.md) | a guest that had migrated without writing went back with its parts reversed | fixed |
| [1141](1141-vhd-loses-its-end.md) | import dropped the end of most makers' VHDs | fixed |
| [1142](1142-qcow2-without-its-tables.md) | a qcow2 image that was cut before a table was imported as zeros | fixed |
| [1143](1143-archives-taken-for-disks.md) | import misread three kinds of tar archive, and took lzma and web pages for disks | fixed |
| [1144](1144-import-of-a-changing-file.md) | import took a file that was still being written | fixed |
| [1145](1145-burst-without-a-cap.md) | `disk limit --burst` on a disk with no cap was accepted and forgotten | fixed |
| [1146](1146-socket-folder-made-again.md) | removing a VM's folder of sockets let its replaced QEMU into the next VM's disk | fixed |
| [1147](1147-edited-ticket.md) | a token with a prefix reached any disk by editing its ticket | fixed |
| [1148](1148-flatten-with-a-prefix.md) | a token with a prefix can't flatten its own disks | fixed |
| [1180](1180-resume-covers-rot-in-a-last-frame.md) | `cluster resume` covers a keeper whose last frame has rotted | fixed |
| [1200](1200-a-second-resume-with-two-of-the-first.md) | a second resume waits if only two hosts of the first are running | **open** |
| [1201](1201-refused-backup-exits-3.md) | a backup that the token may not make exits 3 | fixed |
| [1202](1202-removed-voter-runs-on.md) | a removed voter that only two hosts contradict doesn't stop | **open** |
| [1240](1240-rivals-outbid-a-slow-round.md) | rival voters outbid a round that waits for a slow drive | fixed |
| [1241](1241-slow-drive-warning-outlasts-a-stall.md) | a drive that has recovered from a stall is still called slow | fixed |
| [1360](1360-holds-outlive-a-promotion.md) | after a record that ends all tickets, a disk kept its dead clones' holds | fixed |
| [1380](1380-a-clone-that-only-late-hosts-know.md) | after a restore, a parent frees the blocks of a clone that only late hosts know of | fixed |
| [1381](1381-a-handshake-that-never-ended.md) | one NBD handshake got no answer after a power cut | fixed |
| [1382](1382-rollback-to-a-discarded-block.md) | a takeover discards staged blocks that a rollback went back to | fixed |
| [1383](1383-gateway-threads-send-more-messages.md) | a gateway with several threads sends more messages than its limits allow | fixed |
| [1384](1384-an-error-on-a-starved-machine.md) | a request failed on a starved machine with slow links | **open** |
| [1400](1400-an-idle-store-grows-and-sheds.md) | after a busy spell, an idle store takes space and gives it back for minutes | fixed |
| [1401](1401-detach-closes-a-renamed-disks-socket.md) | detaching a snapshot also closes the sockets of a disk that once had its name | fixed |
| [1420](1420-health-misses-a-freed-inherited-block.md) | after a restore, health is ok although a clone's block has one copy or none | fixed |
| [1421](1421-snapshot-sockets-keep-the-old-name.md) | after a rename, detaching a snapshot by its new name closes nothing | fixed |
| [1422](1422-a-torn-frame-stops-a-resume.md) | a busy disk can wait for absent keepers in spite of a resume | fixed |
| [1480](1480-a-snapshot-returns-without-its-blocks.md) | after a restore, health is ok although a snapshot has come back without some blocks | fixed |
| [1560](1560-a-loss-after-an-interrupted-resume.md) | one loss after a resume that was cut short takes `accept-loss` | fixed |
| [1580](1580-a-near-holder-narrows-the-window.md) | a near holder keeps write-back's window at its floor | fixed |
| [1581](1581-damage-in-every-copy-after-a-power-cut.md) | after a power cut under load, three objects are reported damaged in every copy | fixed |
| [1582](1582-a-fleet-falls-behind.md) | a congested fleet fails requests, and marks running nodes down | **partly fixed** |
| [1583](1583-slow-write-back-is-called-a-loss.md) | the survey takes slow write-back for a loss | fixed |
| [1600](1600-absent-hosts-count-as-losses.md) | after a resume, the absent hosts can count as losses | **open** |
| [1601](1601-takeover-is-late-in-congestion.md) | in congestion, a takeover can take more than 5 s | **partly fixed** |
| [1602](1602-a-stray-can-stop-logs.md) | a stray can stop the logs of which it has another history | **open** |
| [1603](1603-resume-misses-an-erased-commit.md) | a resume can't see a last commit that was wholly erased | fixed |
| [1701](1701-a-store-that-is-being-read-vouches.md) | good copies are dropped on the word of a store that is still being read for damage | fixed |
| [1702](1702-a-drive-that-is-being-read-vouches.md) | after a restart, a node drops its good copies in favour of a failed drive's | fixed |
| [1703](1703-a-guest-stops-the-scrubber.md) | one guest stops the scrubber on three hosts, so rot isn't mended | fixed |
| [1705](1705-a-deleted-parent-has-last-copies.md) | `member remove` says that a deleted parent's freed objects are last copies | fixed |
| [1711](1711-failed-drives-return-and-win.md) | failed drives that are tried again cost saved writes, while health is ok | fixed |
| [1712](1712-returning-hosts-win.md) | good copies are dropped on the word of returning hosts whose blocks have rotted | fixed |
| [1713](1713-cut-leaves-unreadable-sectors.md) | a power cut that leaves unreadable sectors stops every disk | **partly fixed** |
| [1714](1714-replacing-a-hung-drive-aborts.md) | replacing a drive that hung while it was being added aborts the node | fixed |
| [1715](1715-drive-add-takes-the-folder-underneath.md) | `drive add` of a drive that is not mounted moves data into the folder underneath | fixed |
| [1716](1716-drive-add-blames-missing-nodes.md) | a command on the drives of a node whose `--data` is full blames missing nodes | fixed |
| [1721](1721-late-write-back-after-a-salvage.md) | a late write-back destroys blocks that were read after `accept-loss` | fixed |
| [1722](1722-resume-after-a-rollback.md) | one rolled-back host and a resume give stale reads, and two clusters | fixed |
| [1723](1723-noticed-rollback-is-forgotten.md) | a rollback that was noticed is trusted after a reboot | fixed |
| [1725](1725-given-up-hosts-go-on.md) | hosts that were given up serve an ended export | fixed |
| [1726](1726-ghosts-outlast-the-real-cluster.md) | ghosts go on serving beside the real members | **partly fixed** |
| [1727](1727-stale-guest-is-served.md) | a guest with a stale cache is served, and overwrites a saved write | **partly fixed** |
| [1728](1728-later-folder-is-taken-up.md) | one later folder brings undone writes back, and turns restored blocks into errors | fixed |
| [1729](1729-rejoin-erases-last-copies.md) | `--rejoin` erases the last copies of a saved write | fixed |
| [1730](1730-accept-loss-makes-two-histories.md) | `accept-loss` leaves a disk stopped with "two histories", though nothing was restored | fixed |
| [1731](1731-bad-sector-under-the-cleaner.md) | one bad sector under a keeper's files halted the node | fixed |
| [1732](1732-distant-gateway-goes-unheard.md) | a second client of a distant gateway that is marked down isn't told of the first | fixed |
| [1741](1741-prune-trusts-a-listing.md) | a failed `stat` or an empty listing makes a prune destroy good backups | fixed |
| [1742](1742-mirror-from-a-rebuilt-site.md) | mirroring from a rebuilt site deletes the only copy | fixed |
| [1743](1743-mirror-of-a-replaced-disk.md) | replacing a disk while its mirror job waits deletes the only copy | fixed |
| [1744](1744-prune-keeps-a-phantom.md) | a backup that was given up is listed, and a prune kept it instead of the good one | **partly fixed** |
| [1745](1745-prune-trusts-a-clock.md) | `prune --keep` deletes the newest backup if a node's clock is slow | fixed |
| [1746](1746-prune-deletes-a-reused-name.md) | a slow `prune --keep` deletes the newest backup, if names come round | fixed |
| [1747](1747-prune-mixes-up-disks.md) | `prune --keep` deletes the only backup of a disk whose name another has taken | fixed |
| [1748](1748-cut-off-compressed-qcow2.md) | a cut-off compressed qcow2 is imported with wrong bytes | fixed |
| [1749](1749-damaged-vhd-taken-for-raw.md) | a damaged VHD is imported as a raw image | fixed |
| [1750](1750-mirror-rollback-is-undone.md) | a rollback of a mirror is ignored, and then undone | fixed |
| [1751](1751-restore-trusts-its-draft.md) | a resumed restore keeps whatever was written to its draft | fixed |
| [1752](1752-image-changed-through-a-mapping.md) | an image that changes through a mapping is imported | fixed |
| [1753](1753-backups-readable-by-all.md) | backups in an existing directory can be read by every user | fixed |
| [1754](1754-prune-cannot-free-a-full-store.md) | a prune frees nothing once the backups' file system is full | fixed |
| [1755](1755-failed-transfer-keeps-its-space.md) | a failed transfer keeps the second site full | fixed |
| [1756](1756-mirror-stuck-after-trims.md) | a mirror with limits is stuck after many trims | fixed |
| [1757](1757-slow-store.md) | on a slow link a restore never gets anywhere, and a backup fails too | fixed |
| [1758](1758-promote-loses-to-the-job.md) | `promote` keeps losing to a running mirror job | fixed |
| [1759](1759-next-transfer-cuts-off-readers.md) | the next transfer cuts off a mirror's export and URL | fixed |
| [1760](1760-mirrors-do-not-wait.md) | mirrors beyond 32 fail, and don't wait their turn | fixed |
| [1761](1761-s3-timeout-not-retried.md) | an S3 request that times out is never retried | fixed |
| [1762](1762-mirror-never-rereads-its-token.md) | `mirror --every` never rereads its token | fixed |
| [1763](1763-token-file-with-a-mark.md) | a token file with a byte-order mark is taken for a secret | fixed |
| [1764](1764-restore-killed-late.md) | a restore that is killed late can't be finished | fixed |
| [1765](1765-mirror-never-mends.md) | a mirror with lost blocks is reported as up to date | fixed |
| [1766](1766-demoted-disk-claims-no-lag.md) | a demoted disk is "0 s behind its original" | fixed |
| [1767](1767-verify-stops-at-a-bad-sector.md) | `verify` stops at a bad sector, and names no backup | fixed |
| [1768](1768-commands-beside-a-prune.md) | beside a prune, `verify` finds damage in a sound store, and a second prune fails | fixed |
| [1769](1769-full-backup-never-resumes.md) | `create --full` says to repeat the command, and never resumes | fixed |
| [1770](1770-error-page-imported.md) | a web server's error page is imported as a disk | fixed |
| [1781](1781-backup-built-on-an-emptied-pack.md) | after one file of a store is emptied, the nightly job destroys every good backup | fixed |
| [1782](1782-export-imported-as-another-disk.md) | an export that is imported with no flags becomes another disk | fixed |
| [1783](1783-ova-manifest-ignored.md) | an OVA that fails its manifest's checksum is imported | fixed |
| [1784](1784-stuck-log-hangs-guests.md) | a log that wasn't read stopped the node and its guests | fixed |
| [1785](1785-ipv6-join-blames-the-network.md) | with the packaged `listen` and IPv6 addresses in `join`, a node blamed the network | fixed |
| [1801](1801-storage-copied-onto-itself.md) | `virsh migrate --copy-storage-all` undoes answered writes, and the running VM loses its disk | fixed |
| [1802](1802-replaced-vm-migrates.md) | a replaced VM migrates, gets its disk back, and fences the rightful VM | fixed |
| [1803](1803-migrates-onto-other-data.md) | after a rename, a VM migrates onto different data | fixed |
| [1804](1804-second-start-taken-for-arrival.md) | a second start is taken for an arrival, and takes a running VM's disk | fixed |
| [1805](1805-suspended-guest-after-rename.md) | a saved, suspended PC is served over newer data once its disk has been renamed | fixed |
| [1806](1806-hook-kills-bystander.md) | the hook kills a VM that has no Kelpie disk when libvirtd restarts | fixed |
| [1807](1807-detach-cuts-off-idle-guest.md) | after a node's restart, a plain `detach` cuts off idle NBD guests for good | fixed |
| [1808](1808-stamp-overruns-bios-ring.md) | a guest that is paused in its boot loader hangs, with `queue-size=256` | fixed |
| [1809](1809-remove-stops-snapshot-guest.md) | `member remove` stops a VM that uses a snapshot, without `--yes` | fixed |
| [1810](1810-folder-keeps-old-group.md) | `virsh start` hangs once a domain is given a user of its own | fixed |
| [1811](1811-own-failed-write-makes-stale.md) | a guest's own failed write makes it "stale" after a save or a migration | **partly fixed** |
| [1812](1812-growth-during-migration.md) | an NBD disk that grows during a migration gives I/O errors afterwards | fixed |
| [1813](1813-grow-after-migration.md) | after a migration, growing an idle disk freezes the guest for 30 s and fails | fixed |
| [1814](1814-grow-refused-over-vhost.md) | `kelpie libvirt grow` is refused over vhost-user | fixed |
| [1815](1815-growth-unseen.md) | a vhost-user guest isn't told of growth while it was saved | **partly fixed** |
| [1816](1816-remade-snapshot-blocks-start.md) | a remade snapshot blocks a VM's start | fixed |
| [1817](1817-snapshot-ignores-outage-wait.md) | a snapshot's export ignores `--outage wait` | fixed |
| [1818](1818-hook-uses-trial-cluster.md) | the hook talks to root's trial cluster | fixed |
| [1819](1819-hook-ignores-api.md) | the hook ignores the configured `api` | fixed |
| [1820](1820-overlay-hides-disk.md) | the hook misses a disk under a qcow2 overlay | fixed |
| [1821](1821-unplugged-disk-stays-reserved.md) | a hot-unplugged disk stays reserved | fixed |
| [1822](1822-forced-snapshot-detach-goes-on.md) | `detach --force` of a snapshot succeeds, and its guest goes on reading | fixed |
| [1823](1823-relay-fault-outlives-vm.md) | `disk show` says that a healthy VM "gets only errors" | fixed |
| [1831](1831-transfer-frame-freezes-node.md) | one 1 MB write from a tenant freezes a node for minutes | fixed |
| [1832](1832-revoke-finds-no-token.md) | `token revoke` says that there is no such token, and the token goes on working | fixed |
| [1833](1833-revoked-token-makes-an-heir.md) | a revoked administrator's token can still make a new one | fixed |
| [1834](1834-old-customer-keeps-url.md) | after a disk is handed over, the first customer reads and writes the second's data | fixed |
| [1835](1835-reused-ticket-says-done.md) | a second command with the same ticket gets 200, and isn't done | fixed |
| [1836](1836-late-attach-after-detach.md) | a timed-out attach lands after the detach that called it off, and ends the running VM | fixed |
| [1837](1837-late-snapshot-detach.md) | a snapshot's attach and detach ignore their tickets | fixed |
| [1838](1838-late-reconnect.md) | a late `reconnect` takes effect after its repeat, and after a rename | fixed |
| [1839](1839-detach-bad-node-name.md) | a detach with a badly spelt node hangs for 25 s, and a tenant can stop a node's API with it | fixed |
| [1840](1840-rename-hides-a-disk.md) | a tenant can make a disk that the operator can't reach, and two disks with one name | fixed |
| [1841](1841-snapshot-sockets-unbounded.md) | snapshots' sockets have no limit | fixed |
| [1842](1842-access-log-hides-command.md) | any caller can keep its command out of the access log | fixed |
| [1843](1843-socket-path-escapes-terminal.md) | a tenant's escape codes reach the operator's terminal | fixed |
| [1844](1844-refusal-names-others-disk.md) | a refusal tells a tenant another customer's disk's name, and which files the host has | fixed |
| [1845](1845-parallel-token-calls-fail.md) | commands on tokens fail in parallel, on a healthy cluster | fixed |
| [1846](1846-one-tenant-takes-all.md) | one tenant takes all of a node's connections, transfers or URLs, and revoking it frees none | fixed |
| [1847](1847-tokens-end-at-sixth-secret.md) | tokens stop working, unannounced, at the sixth change of the secret | **partly fixed** |
| [1851](1851-maintenance-takes-every-copy.md) | `member maintenance` was granted for all the hosts that had some data's copies | fixed |
| [1852](1852-refused-start-converts-folder.md) | a start that was refused, with "nothing was changed", had converted the folder | fixed |
| [1853](1853-retired-secret-returns.md) | a retired secret is in force again after a restart on the old file | fixed |
| [1854](1854-an-added-drive-takes-room-away.md) | a host's first added drive takes its room away at the next restart | fixed |
| [1855](1855-the-data-folder-drains-again.md) | a restart undoes `drive drain --cancel`, or `drive add`, of the data folder | fixed |
| [1856](1856-withdrawn-secret-takes-over.md) | a new secret that was withdrawn stays valid, and `change-secret` goes over to it | fixed |
| [1857](1857-a-drain-ends-while-loading.md) | `member drain` says "holds nothing" of a node that is loading its store | fixed |
| [1858](1858-top-misses-an-out-nodes-disks.md) | `top` said that a busy disk had no client, if its host was `out` | fixed |
| [1859](1859-a-forgotten-drive-stays-removed.md) | a new drive at a forgotten drive's path is left unused | fixed |
| [1860](1860-events-lost-at-a-clean-stop.md) | a clean stop lost the last 5 s of `events` | fixed |
| [1871](1871-full-drives-answer-eio.md) | on full drives, a write that followed an `ENOSPC` got `EIO` | fixed |
| [1872](1872-misaligned-trim-on-full-drives.md) | on full drives, a misaligned trim failed and freed nothing | fixed |
| [1873](1873-deep-queues-collapse-a-gateway.md) | deep queues on many disks cut a gateway's rate, and writes fail | fixed |
| [1874](1874-misaligned-requests-outgrow-memory.md) | small misaligned requests take a gateway past its bound on memory | fixed |
| [1875](1875-task-limit-aborts-a-node.md) | a node that could start no more threads aborted when another disk was opened | fixed |
| [1881](1881-rebalancing-never-ends.md) | after a few dozen snapshots of a rewritten region, an idle cluster rebalances without end | fixed |
| [1882](1882-removal-among-many-disks.md) | from about 90,000 logs on a node, removing one dead host was said to lose data | fixed |
| [1883](1883-the-survey-starts-over.md) | the survey of a large disk with many snapshots times out and starts over | fixed |
| [1884](1884-many-guests-outgrow-memory.md) | a node with thousands of guests outgrows its bound on memory | **partly fixed** |
| [1885](1885-many-guests-get-eio.md) | when many guests filled the drives, some got `EIO` and not `ENOSPC` | fixed |
| [1886](1886-listings-outgrow-memory.md) | many disks, and listings of them, take a node past its bound on memory | **partly fixed** |
| [1891](1891-vhost-chain-waits.md) | over vhost-user, overlapping requests wait 50 s, 75 s and longer in one outage | fixed |
| [1892](1892-hung-drive-after-a-move.md) | one hung FUSE drive gave I/O errors to a disk that moved between two other hosts | fixed |
| [1900](1900-a-later-drive-counts-as-good.md) | a later drive of a restored epoch counts as a good copy, and can cost old blocks | fixed |
| [1901](1901-the-survey-takes-silence-for-a-no.md) | after a restore, the survey can pass a disk that has lost blocks | fixed |
| [1902](1902-unjudged-copies-count-as-clean.md) | `check` says "0 leaked" of disks that it could not judge | fixed |
| [1903](1903-a-drain-waits-for-dead-blocks.md) | a drain of outdated copies waits while one of their homes is full | fixed |
| [1904](1904-a-home-with-two-copies-confirms-nothing.md) | health never returns to ok while a home has an object on two drives | fixed |
| [1931](1931-bare-mount-point-is-taken-for-empty.md) | an unmounted `--data` is taken for an empty folder, so `accept-loss` gives up intact writes | fixed |
| [1960](1960-backup-built-on-a-rotten-pack.md) | a backup succeeds on top of a pack whose bytes have rotted | fixed |
| [1961](1961-backup-under-a-bare-mount-point.md) | a backup goes to the drive beneath an unmounted store, and exits 0 | fixed |
| [1962](1962-other-programs-files-in-a-store.md) | another program's file in a store fails `list`, `verify` and `prune` | fixed |
| [1963](1963-pruned-backup-returns-after-a-power-cut.md) | after a power cut, a pruned backup is listed again, and is damaged | fixed |
| [1964](1964-mirror-follows-a-disk-back-in-time.md) | a mirror deletes its copy of writes that the original has lost | fixed |
| [1965](1965-whole-diff-in-memory.md) | backing up a huge, fragmented disk takes gigabytes of memory | **open** |
| [1990](1990-host-token-takes-any-disk.md) | a `vm-host` token can take, read and write a disk that is in use elsewhere | fixed |
| [1991](1991-release-takes-error-for-absence.md) | a renamed disk stays reserved if one look at it fails as its domain stops | fixed |
| [1992](1992-hook-checks-before-its-ticket.md) | the hook can detach, migrate or grow another VM's disk, if a name changes hands at that moment | fixed |
| [1993](1993-migration-beside-an-old-node.md) | a migration to or from a node of 0.2.0 still goes by names | fixed |
| [1994](1994-checksums-after-one-migration.md) | an emulated guest failed its checksums after one migration in 427 | **open** |
| [1995](1995-older-image-passes.md) | an older image of a guest's memory is restored after a later save | fixed |
| [1996](1996-revert-onto-another-snapshot.md) | `snapshot-revert` puts a guest on a later snapshot of the same name | fixed |
| [1997](1997-dead-node-pins-its-vms.md) | no VM can migrate off a host whose node is down | fixed |
| [1998](1998-many-migrations-at-once.md) | of 20 or more peer-to-peer migrations from one host, some fail | **partly fixed** |
| [1999](1999-upgrade-strands-saved-vms.md) | an NBD domain that was saved under 0.2.0 can't be restored | fixed |
| [2000](2000-token-cannot-leave-old-host.md) | a hook with a `vm-host` token can't receive a VM from a node of 0.2.0 | fixed |
| [2020](2020-restore-revives-token.md) | a restore or `accept-loss` can bring a revoked token back | **partly fixed** |
| [2021](2021-leaked-secret-leaves-urls.md) | changing a leaked secret doesn't end the URLs and tokens that were made with it | fixed |
| [2022](2022-url-from-before-the-upgrade.md) | a URL from before `cluster upgrade` outlives its token | fixed |
| [2023](2023-repeat-across-releases.md) | a repeat with the same ticket is refused while two releases run | fixed |
| [2024](2024-reported-traffic-overflows.md) | a huge count in a peer's report aborts the node that sums it | fixed |
| [2025](2025-url-on-a-command-line.md) | other users of a host can take a URL from a tool's command line | **partly fixed** |
| [2026](2026-relays-share-the-nodes-user.md) | a node that isn't root gave its relays its own rights | fixed |
| [2050](2050-raw-image-cut-short.md) | a raw image that was cut short is imported as a smaller disk | **partly fixed** |
| [2051](2051-ordinary-archives-refused.md) | ordinary archives of one image are refused | fixed |
| [2052](2052-long-names-share-drafts.md) | an import or restore deletes the draft of another long name | fixed |
| [2053](2053-used-containers-refused.md) | whole images that have been in use are refused as ambiguous | fixed |
| [2054](2054-archive-imports-its-other-file.md) | an archive whose disk is a failed download imports its other file | fixed |
| [2055](2055-vhdx-cut-within-a-sector.md) | a VHDX that lacks part of its last sector is imported with wrong bytes | fixed |
| [2056](2056-late-hosts-are-never-replaced.md) | hosts that answer seconds late stay up, so two more failures stop the cluster | fixed |
| [2057](2057-gateways-crowd-each-other-out.md) | on overloaded drives some gateways crowd the others out, whose guests get errors | fixed |
| [2061](2061-two-qemus-take-turns.md) | after a node's restart, two QEMUs take turns on one NBD socket | fixed |
| [2062](2062-grow-shrinks-qcow2.md) | `kelpie libvirt grow` shrinks a guest's disk, and destroys its end | fixed |
| [2063](2063-private-dimm-saves-zeros.md) | with a DIMM that isn't shared, vhost-user writes succeed and save zeros | fixed |
| [2064](2064-full-drives-stop-reads.md) | on full drives, a guest with `--outage wait` can't read | fixed |
| [2065](2065-sockets-take-all-files.md) | sockets that a node accepted used up its open files, and it halted | fixed |
| [2066](2066-relay-without-a-seat.md) | at the bound on NBD connections, a vhost-user disk hangs with no error | fixed |
| [2067](2067-two-grows-at-once.md) | growing two NBD disks of one VM at once gives it I/O errors | fixed |
| [2068](2068-grow-fails-with-luks.md) | `kelpie libvirt grow` fails on an encrypted disk, after 30 s | fixed |
| [2071](2071-a-cut-log-counts-as-whole.md) | a store whose log is cut short by rot counts as whole | fixed |
| [2072](2072-check-skips-the-stores-log.md) | `check` never reads a store's log | fixed |
| [2074](2074-two-restarts-stop-two-hosts.md) | two runs of `cluster restart` at once stopped a host that couldn't be spared | fixed |
| [2075](2075-hung-fuse-drive-blocks-the-holder.md) | one hung FUSE drive silenced its node, which stayed `up` | fixed |
| [2076](2076-hangup-tears-an-exported-device.md) | a hang-up during an export to a device leaves part of each image | fixed |
| [2077](2077-labels-are-never-mended.md) | a drive's damaged label is never mended | fixed |
| [2078](2078-a-stalled-drive-cannot-be-replaced.md) | a stalled drive can't be replaced after `repair-after` | fixed |
| [2080](2080-restart-believes-an-empty-list.md) | `cluster restart` took a node for back while the node that it asked was still joining | fixed |
| [2081](2081-hostname-moves-a-member.md) | hosts that boot under one hostname stop the cluster | **partly fixed** |
| [2082](2082-a-note-aborts-a-command.md) | `check` and `drive list` aborted if stderr was full or closed | fixed |
| [2101](2101-a-torn-block-is-a-last-copy.md) | a torn block that nothing needs makes `member remove` refuse | fixed |
| [2102](2102-broken-links-mark-most-hosts-down.md) | steady broken links mark up to four hosts of five down | fixed |
| [2110](2110-a-damaged-second-copy-stays.md) | a damaged second copy stays on a drive that is back, while health is ok | fixed |
| [2111](2111-dead-copies-circle-without-a-salvage.md) | health stays degraded while homes pass dead copies round, with no salvage | fixed |
| [2112](2112-deposed-writer-refuses-a-flatten.md) | a flatten is refused as superseded by a writer that has been replaced | fixed |
| [2113](2113-lost-snapshot-list-is-not-called-lost.md) | `status` doesn't name a disk whose list of snapshots is lost | fixed |
| [2114](2114-rot-takes-the-wait-for-a-late-copy.md) | the simulator doesn't wait for a late copy of an object that also has rot | fixed |
| [2115](2115-rolled-back-voter-declines-in-silence.md) | a rolled-back voter declines the newest epoch, and status gives no way out | fixed |
| [2116](2116-busy-gateway-delays-a-refusal.md) | a gateway with no room for a call leaves a second attach unanswered | fixed |
| [2117](2117-a-copy-lags-while-health-is-ok.md) | a home's copies are behind just after health was ok | fixed |
| [2200](2200-damage-brings-an-undone-checkpoint-back.md) | damage to a keeper's files brings back a checkpoint of an undone history | fixed |
| [2201](2201-evacuation-by-an-outdated-taker.md) | a power cut just after an evacuation leaves a disk stopped | fixed |
| [2202](2202-appends-wait-behind-blanking.md) | a disk that saturates its keepers' drives delays its neighbours more than in 0.2.0 | fixed |
| [2203](2203-removal-ignores-doubts.md) | `member remove` gives up the only readable copy of a write without `--yes` | fixed |
| [2230](2230-three-voters-have-no-margin.md) | two removed founders and one rollback bring a cluster of three back | fixed |
| [2231](2231-rejoin-brings-the-other-sides-salvage.md) | `--rejoin` lets the other side's salvage outrank a sound disk | fixed |
| [2232](2232-a-minority-serves-beside-the-rest.md) | ghosts serve on beside a cluster that has neither grown nor removed a node | fixed |
| [2233](2233-confirm-history-revives-a-ghost.md) | `confirm-history` revives a ghost while the real cluster runs | fixed |
| [2234](2234-second-survivor-misses-a-forced-epoch.md) | an interrupted `accept-loss` splits its two survivors | fixed |
| [2235](2235-an-old-node-resumes-without-a-margin.md) | one node on 0.2.0 takes the margin out of a plain `cluster resume` | fixed |
| [2236](2236-ghosts-log-replaces-the-real-one.md) | the real cluster takes the log of ghosts that began no era | fixed |
| [2237](2237-ghosts-with-one-rollback.md) | one rollback, two sleepers and two new drives bring an old cluster back | fixed |
| [2270](2270-undecodable-field-is-taken-for-absent.md) | a checkpoint's last fields are taken for absent if they can't be decoded | fixed |
| [2271](2271-write-over-a-lost-page.md) | a write that is saved over a lost inode page can't be read through another gateway | fixed |
| [2272](2272-undone-mark-frees-restored-blocks.md) | a host that is left out of a restore, and not rebooted, has restored blocks freed | fixed |
| [2273](2273-rejoined-keepers-strand-a-disk.md) | a lost keeper that rejoins leaves a disk that can be neither salvaged nor deleted | fixed |
| [2274](2274-given-up-salvage-outranks-the-log.md) | a salvage that a rejoined host brings back outranks the real log | fixed |
| [2275](2275-host-with-its-own-era-cannot-rejoin.md) | after a restore, a host that has been through a later power cut can't rejoin with its copies | **open** |
| [2276](2276-undone-disks-are-at-stake.md) | `member remove` warns of nameless disks that a restore has undone | fixed |
| [2277](2277-one-rollback-forks-a-sound-disk.md) | one rollback forks a sound disk, and following `status` then loses saved writes | fixed |
| [2278](2278-keep-brings-back-an-undone-disk.md) | `accept-loss --keep` of the restored hosts brings back a disk that the restore undid | **open** |
| [2279](2279-moved-folders-fork-busy-disks.md) | moving three folders by copying stops disks that were busy when the nodes stopped | **open** |
| [2280](2280-unborn-disk-is-at-stake.md) | after a power cut, `member remove` says that a disk which was being created would lose its last copies | fixed |
| [2300](2300-trim-waits-for-a-withheld-write.md) | on full drives, a trim waits for the first writes that the keepers refused | fixed |
| [2301](2301-trims-run-out.md) | on full drives, a disk's trims get `ENOSPC` after some thousands | **open** |
| [2302](2302-two-drains-at-once.md) | two drains that begin together can fill the other hosts | fixed |
| [2330](2330-busy-node-blamed-for-its-network.md) | a node that is far busier than the rest is marked down for its network | fixed |
| [2331](2331-pings-halve-an-overloaded-cluster.md) | pings to holders halve the rate of an overloaded cluster | fixed |
| [2332](2332-one-node-stays-swamped.md) | after a power cut one node stays swamped, and the disks that need it are never served | fixed |
| [2333](2333-checkpoints-all-end-last.md) | after a surge on slow drives, writes fail that had time to be served | fixed |
| [2360](2360-mirror-publishes-zeros.md) | a mirror's first copy is published as zeros | fixed |
| [2361](2361-restore-trusts-a-late-record.md) | a resumed restore believes a record of progress that landed late | fixed |
| [2362](2362-backup-under-a-remounted-store.md) | a backup exits 0 and doesn't restore, if its store is remounted meanwhile | fixed |
| [2363](2363-demotion-keeps-an-older-snapshot.md) | `demoted-...` lacks the disk's last writes | fixed |
| [2364](2364-restore-says-a-free-name-is-taken.md) | `backup restore` says that a free name is taken | fixed |
| [2365](2365-backups-stuck-after-a-loss.md) | one backup that met lost blocks fails every later one | fixed |
| [2366](2366-slow-drives-hide-data.md) | drives that are only slow hide the last copies, and guests get errors | fixed |
| [2367](2367-peers-take-all-files.md) | connections between nodes use up a low limit on open files, and nodes halt | fixed |
| [2368](2368-task-limit-fails-drives.md) | at the limit on tasks, a node takes sound drives for failed | fixed |
| [2369](2369-scrub-skips-a-stalled-drive.md) | the scrubber leaves out a drive that stalls for some seconds | fixed |
| [2370](2370-promotion-escapes-the-reading.md) | damage in a staged write escapes the reading of its store | fixed |
| [2371](2371-advice-keeps-the-ghosts-side.md) | `status` advises a choice of history that undoes saved writes | fixed |
| [2400](2400-ghosts-checkpoint-frees-real-blocks.md) | a checkpoint of ghosts frees the real cluster's blocks | fixed |
| [2401](2401-keeping-an-unfinished-branch.md) | keeping the branch of an interrupted resume gives up saved writes | fixed |
| [2402](2402-late-host-is-erased-too-soon.md) | a host that boots during a resume is erased before its writes are copied | fixed |
| [2403](2403-ghosts-erase-before-they-learn.md) | ghosts erase the real cluster's data before they get its epoch | fixed |
| [2404](2404-newcomers-wait-for-each-other.md) | three emptied hosts don't join after `accept-loss` | fixed |
| [2405](2405-partly-cut-off-gateway-keeps-its-disk.md) | a gateway that is partly cut off keeps its disk for over 5 s | fixed |
| [2406](2406-old-loss-forks-an-idle-disk.md) | an idle disk that had lost data waits for a choice after a restore | fixed |
| [2407](2407-returning-absentees-count-as-lost.md) | one loss while absent hosts are being seated again takes `accept-loss` | fixed |
| [2408](2408-url-connections-on-other-threads.md) | with several gateway threads, connections by URLs escaped their limit in the simulator | fixed |
| [2420](2420-blocks-in-pieces-are-called-lost.md) | `check` names readable bytes as lost, if it takes two patches to read them | fixed |
| [2421](2421-no-way-out-of-a-lost-snapshot-list.md) | the advice on a disk whose list of snapshots is lost leads nowhere | fixed |
| [2422](2422-running-hosts-are-called-silent.md) | `status` calls running hosts silent, and advises removing them | fixed |
| [2423](2423-driveless-node-is-called-full.md) | a node whose only drive has failed is called full | fixed |
| [2424](2424-confirmation-that-changes-nothing.md) | while a third empty folder waits, `status` gives advice that changes nothing | fixed |
| [2425](2425-health-flickers.md) | health is `degraded` for a moment with no fault | **partly fixed** |
| [2426](2426-freed-blocks-are-at-stake.md) | on full drives, a removal is said to take blocks that a trim has freed | **open** |
| [2427](2427-accepting-no-loss.md) | a bare `accept-loss --yes` succeeds where nothing is lost | fixed |
| [2450](2450-exit-1-after-a-change.md) | a command exits 1 after one of its steps has changed something | fixed |
| [2451](2451-repeat-settles-nothing.md) | `disk limit` and `accept-loss --yes` give a definite answer, and leave an earlier attempt alive | fixed |
| [2452](2452-losing-import-finds-no-disk.md) | an import that loses a race says that there is no such disk | fixed |
| [2453](2453-unknown-shown-as-nothing.md) | reports show what they couldn't see as nothing | fixed |
| [2454](2454-df-ignores-racks.md) | `df` ignores racks | fixed |
| [2455](2455-drain-of-a-running-node-that-is-out.md) | `member drain` says to start a node that is running | fixed |
| [2456](2456-up-stops-a-cluster-that-needs-a-command.md) | `kelpie up` stops a cluster that is waiting for a command | fixed |
| [2480](2480-closed-write-through-a-proxy.md) | through a proxy, a dead tool's write can land on a later one | fixed |
| [2481](2481-vhost-waits-without-its-node.md) | a vhost-user request waits without end while its node has no process | **open** |
| [2482](2482-data-drive-ends-its-node.md) | the drive of `--data` takes its node with it | fixed |
| [2483](2483-a-lying-member-can-crash-a-node.md) | a member's well-formed lie could crash a node | fixed |
| [2484](2484-departures-from-the-specifications.md) | four replies depart from NBD or vhost-user | **open** |
| [2485](2485-nobody-goes-out-in-a-mass-failure.md) | in a mass failure no node goes out | **open** |
| [2486](2486-unreadable-map-leaks-its-pages.md) | a copy whose block map is unreadable keeps its space | **open** |
| [2487](2487-cut-off-node-takes-a-revoked-token.md) | a node that is cut off goes on taking a revoked token | **partly fixed** |
| [2488](2488-socket-paths-are-not-confined.md) | a token's prefix doesn't confine the paths of its sockets | fixed |
| [2489](2489-one-url-takes-every-connection.md) | whoever had one URL could take all of a node's connections for URLs | fixed |
| [2490](2490-resume-after-two-rollbacks.md) | a resume undoes saved writes if two running hosts were rolled back unseen | fixed |
| [2491](2491-health-is-ok-over-unread-rot.md) | health is `ok` over rot that nothing has read | **open** |
| [2492](2492-dropped-requests-are-charged.md) | a limited disk waits for requests that were dropped | fixed |
| [2493](2493-hung-spools-take-every-thread.md) | spools on a hung drive can take all of an event loop's blocking threads | fixed |
| [2494](2494-one-failed-call-ends-a-pass.md) | one failed call ends the freeing for a whole family of clones | fixed |
| [2495](2495-no-one-copy-serves-a-read.md) | a read fails although each of its blocks has a good copy | fixed |
| [2496](2496-hedges-swamp-a-full-link.md) | on a full link, hedged reads multiply the load until guests get errors | fixed |
| [2497](2497-full-drives-refuse-backups.md) | while the drives are full, no disk can be backed up | fixed |
| [2540](2540-unanswerable-write-succeeds.md) | a vhost-user write whose descriptors are in unshared memory succeeds and saves nothing | fixed |
| [2541](2541-tenant-fills-the-catalog.md) | one tenant can fill the catalog, so that nobody can make, rename or label a disk | fixed |
| [2542](2542-remade-folder-with-no-run-directory.md) | with no run directory, a remade folder lets a replaced QEMU into the next VM's disk | fixed |
| [2544](2544-destination-reads-from-a-sick-source.md) | a migration's destination gets errors while its source loses large packets | fixed |
| [2545](2545-growth-with-no-descriptors.md) | growing a disk hangs its vhost-user guest while its node can open no file | fixed |
| [2546](2546-growth-restarts-the-clock.md) | each resize gives a waiting vhost-user request a new 25 s | fixed |
| [2547](2547-bystander-blocks-migration.md) | a host that is stopped for its upgrade blocks migrations from a node of 0.2.0 | fixed |
| [2570](2570-good-save-is-refused.md) | libvirt's hook refuses a domain's last save | fixed |
| [2571](2571-save-over-a-snapshots-image.md) | a save over a snapshot's memory file is taken for that snapshot | fixed |
| [2572](2572-hook-advises-a-repeat.md) | the hook's final refusals say that it is safe to repeat them | fixed |
| [2573](2573-moved-nodes-keep-their-hosts.md) | nodes that advertise names keep their hosts when they move to one machine | fixed |
| [2574](2574-token-into-a-closed-pipe.md) | `token create` and `disk attach` exit 0 into a closed pipe | fixed |
| [2575](2575-nodes-that-move-with-their-addresses.md) | nodes that move to one machine with their IP addresses count as separate hosts behind `ok` | fixed |
| [2600](2600-relabelled-host-hides-a-loss.md) | after a node joins another's host, a removal loses data without `--yes` | fixed |
| [2601](2601-advice-to-overwrite-what-is-only-away.md) | `status` says to overwrite data that is on hosts which are merely off | fixed |
| [2602](2602-emptied-founder-locks-old-members-out.md) | during the upgrade, an emptied founder keeps members of 0.2.0 from starting | fixed |
| [2603](2603-last-copy-in-a-cache.md) | a block that is read from a cache after `accept-loss` later becomes an error | fixed |
| [2604](2604-known-rot-in-a-log-is-no-loss.md) | a removal needs no `--yes` though a third keeper has found its record rotten | fixed |
| [2605](2605-relay-is-sought-late.md) | the only way round a broken link is found up to 8 s after it is back | fixed |
| [2606](2606-a-stranded-log-stops-the-survey.md) | after a restore, one stranded log leaves other disks' blocks short of copies | fixed |
| [2607](2607-check-passes-an-unreadable-clone.md) | `check` passes a clone that has inherited a block which a restore has cost | fixed |
| [2620](2620-spooled-queue-on-a-hung-drive.md) | spooled requests had no answer for as long as the drive of `--data` hung | **partly fixed** |
| [2621](2621-snapshot-export-at-the-nbd-port.md) | a revoked token went on reading a snapshot at the NBD port | fixed |
| [2622](2622-old-name-reaches-a-handed-over-snapshot.md) | after a hand-over, the first customer could close a VM's snapshot by its old name | fixed |
| [2623](2623-arrivals-flood-libvirt.md) | one customer's calls made others' migrations fail | fixed |
| [2624](2624-reported-figures-overflow.md) | a huge figure in a peer's report, or in its answer to a check, aborted the node that summed it | fixed |
| [2625](2625-earlier-destination-takes-the-disk.md) | a host that a migration didn't reach can take the disk during a later one | fixed |
| [2640](2640-replaced-vm-is-saved.md) | a save and a restore give a replaced NBD VM its disk back | fixed |
| [2641](2641-arrival-tells-of-other-disks.md) | an arrival tells a customer where another's disk is reserved | fixed |
| [2642](2642-save-before-the-runs-id.md) | a save that follows a start at once can't be restored | fixed |
| [2643](2643-arrivals-sockets-have-no-owner.md) | an arrival's sockets pass a customer's share, and outlast its token | fixed |
| [2644](2644-told-to-destroy-a-healthy-vm.md) | a refused migration says to destroy a healthy VM | fixed |
| [2645](2645-revert-beside-a-read-only-disk.md) | `snapshot-revert` loads a guest's memory beside a read-only disk that has been written | fixed |
| [2646](2646-seventh-dimm.md) | a vhost-user VM with all the DIMMs that QEMU accepts can't be restored or migrated | **open** |
| [2647](2647-hidden-qemu-loses-its-hold.md) | with `hidepid`, an idle NBD guest loses its hold on its disk when its node restarts | fixed |
| [2660](2660-many-disks-are-unexamined.md) | among many disks, a removal lists most of them as not looked over | fixed |
| [2661](2661-read-waits-behind-its-own-writes.md) | on full drives, a read waits behind its connection's writes to other blocks | **open** |
| [2662](2662-no-hedges-after-a-stall.md) | for 10 s after a stall, reads don't go round a hung holder | fixed |
| [2663](2663-removal-counts-on-an-unread-store.md) | a removal counts on last copies in a store that is still being read for damage | fixed |
| [2664](2664-discard-of-many-ranges-is-late.md) | a vhost-user discard of many ranges has no answer for 50 s | **partly fixed** |
| [2680](2680-s3-error-hides-its-cause.md) | an S3 server that can't be reached is reported without the cause | fixed |
| [2700](2700-spool-threads-outgrow-memory.md) | spooled queues take a node with many cores past its bound on memory | fixed |
| [2800](2800-health-misses-a-clone-of-a-harmed-snapshot.md) | health is `ok` with a clone's block lost, once its harmed parent is deleted | fixed |
| [2801](2801-three-later-folders-complete-a-stranded-log.md) | three later folders bring an undone write back to a disk that a restore left stranded | fixed |
| [2820](2820-three-empty-folders-after-a-change-of-hosts.md) | after a node joins another's host, three empty folders are all admitted | fixed |
| [2821](2821-locate-guesses-over-an-unreadable-page.md) | `disk locate` names the wrong holders if a page of a clone's inode can't be read | fixed |
| [2840](2840-copied-id-passes-for-another-run.md) | a run's id that was copied with its XML lets an earlier run's save through | fixed |
| [2841](2841-stopped-domains-keep-snapshot-sockets.md) | stopped domains' snapshot sockets fill a node's limit | **open** |
| [2842](2842-restore-after-a-rename-names-no-way-out.md) | a restore that is refused after a rename names no way out | fixed |
| [2860](2860-failed-requests-count-as-traffic.md) | a failed request's length counted as traffic, and could overflow the count | fixed |
| [2861](2861-mirrors-wait-for-each-other.md) | two sites that mirror to each other could deadlock | fixed |
| [2862](2862-damaged-list-of-drives.md) | a node with a damaged list of drives didn't start, and named no way out | fixed |
| [2863](2863-older-image-with-later-xml.md) | an older image was restored with the last save's XML, or after an edit that Kelpie advised | fixed |
| [2864](2864-forced-attach-is-late.md) | a forced attach can take over 5 s on a fast network | fixed |
| [2865](2865-removal-counts-on-a-drive-that-opens.md) | a removal counted on a torn drive that opened while it was examined | fixed |
| [2866](2866-survivor-is-left-out-of-a-removal.md) | a survivor is left out of a removal, and refuses the era that follows | fixed |
| [2870](2870-a-jammed-lane-gets-no-detour.md) | a migration's destination gets errors if its one link to the source loses large packets | fixed |
| [2871](2871-a-relayed-gateway-loses-its-disks-when-marked-sick.md) | a gateway that is served by way of others loses its disks when it is marked sick | fixed |
| [2872](2872-commands-miss-a-gateway-that-is-marked-down.md) | commands don't reach a gateway that is marked down and serves by way of one host | fixed |
| [2873](2873-a-gateway-misses-its-only-relays-return.md) | a gateway doesn't hear that its only relay is back | fixed |
| [2874](2874-a-last-holder-is-marked-down-for-two-links.md) | a last holder with two broken links is marked down, and isn't read from | fixed |
| [2880](2880-mirror-over-a-lost-map.md) | `mirror` reports a copy that can't be read, after the second site lost a page of its map | fixed |
| [2881](2881-restore-ends-tokens.md) | a restore to before a change of the secret ends every older token | **open** |
| [3000](3000-hosts-that-go-back-whole.md) | hosts that go back whole, with their anchors, can bring old data back | **open** |
| [3001](3001-an-operators-word-is-false.md) | an operator's false word can lose data | **open** |
| [3002](3002-command-just-after-a-new-era.md) | a command that comes just after a new era is refused as unavailable | fixed |
| [3003](3003-wishes-go-to-dead-relays.md) | behind a broken link, a voter forgets an emptied node for seconds at a time | fixed |
| [3040](3040-suspended-pc-is-not-recognised.md) | a suspended PC that its relay didn't recognise was restored over newer data | fixed |
| [3041](3041-private-dimm-by-descriptor.md) | a QEMU that was handed its socket had writes from private memory saved as other bytes | fixed |
| [3042](3042-private-first-numa-node.md) | a relay in a container trusted a first NUMA node that wasn't shared | fixed |
| [3080](3080-store-ignores-conditions.md) | on an S3 store that ignores `If-None-Match`, two backups take one name | fixed |
| [3081](3081-s3-conflicts-and-old-signatures.md) | a prune gives up a backup that succeeds, and a slow S3 request is repeated with an old signature | fixed |
| [3082](3082-direct-reads-from-the-page-cache.md) | on ext4 with `data=journal`, `check` exits 0 over a rotten copy | fixed |
| [3083](3083-clone-is-billed-to-nobody.md) | data that only clones keep is in nobody's bill | fixed |
| [3140](3140-busiest-disks-starve.md) | a gateway that is short of CPU starves its busiest disks until their requests fail | fixed |
| [3200](3200-packed-unpacks-a-guests-header.md) | `--format packed` unpacked what a fixed VHD's guest had written | fixed |
| [3201](3201-advice-imports-the-compressed-bytes.md) | a refusal's advice imported the compressed file as the disk | fixed |
| [3202](3202-old-node-refuses-a-sockets-name.md) | a node of 0.3.0 refuses the name that 0.4.0 prints for its socket | **open** |
| [3220](3220-restore-leaves-former-hosts-out.md) | a restore leaves out the hosts that were removed or emptied since the backup | **open** |
| [3221](3221-stray-brings-undone-disks-back.md) | after a restore, one later folder asks for a loss that brings undone disks back | **partly fixed** |
| [3222](3222-start-without-an-anchor-accuses.md) | a start that can't use its anchor has the folder accused at the next boot | fixed |
| [3223](3223-removal-refused-in-an-upgrade.md) | after a power cut in an upgrade, a host that is gone can't be removed | fixed |
| [3224](3224-emptied-survivor-lets-ghosts-restart.md) | hosts that were given up restart beside a survivor's empty folder, and serve old data | fixed |
| [3240](3240-advice-takes-two-removals.md) | after a power cut, the status names only one of two hosts that must be removed | fixed |
| [3260](3260-no-removal-advised-under-the-rule-of-a-tenth.md) | after a power cut, the status advises no removal of a dead host that wasn't a voter | fixed |
| [3270](3270-a-lost-call-fills-the-relay.md) | a lost call fills the only relay between two voters, and `confirm-voter` fails | fixed |
| [3300](3300-a-full-btrfs-halts-nodes.md) | a full file system that copies on writing halts its node, at every start | fixed |
| [3301](3301-no-start-with-no-room-to-overwrite.md) | a node can't start while another program has filled a file system that copies on writing | **open** |
| [3302](3302-a-log-leaves-its-third-keeper-with-room.md) | after an evacuation, a log can move back to keepers that are full | fixed |
| [3340](3340-broken-link-forgotten.md) | a link that is broken is forgotten, and the only way round it is found up to 8 s late | fixed |
| [3400](3400-few-stripes-fill-hosts-unevenly.md) | hosts with room for only a few dozen stripes fill unevenly | **open** |
| [3420](3420-node-dies-as-its-device-grows.md) | a node that dies just as its device grows gives that device errors | **open** |
| [3460](3460-a-huge-disk-stops-at-checkpoints.md) | a huge disk's writes stop for 200 ms whenever its inode is stored | fixed |
| [3461](3461-audits-read-every-snapshot.md) | an idle disk with 1,000 snapshots keeps its holders busy for ever | fixed |
| [3462](3462-relayed-pings-fill-a-lane.md) | relayed pings to dead hosts fill a live node's lane | fixed |
| [3463](3463-a-withdrawal-supersedes-the-next-attach.md) | a late withdrawal from a removed node supersedes the next attach | fixed |
| [3464](3464-a-mend-asks-for-more-than-a-reply-holds.md) | a mend asks for more blocks than a scaled reply holds | fixed |
| [3500](3500-late-copy-withdraws-anothers-part.md) | a late copy of `disk migrate` detaches another command's part at a removed node | fixed |
| [3510](3510-full-keepers-are-asked-before-a-newcomer.md) | an evacuation can go on asking full keepers, and never its newcomer | fixed |
| [3520](3520-survivor-seats-restored-keepers.md) | a node that runs on through a restore gives its undone history to restored keepers | fixed |
| [3521](3521-survivor-erases-an-earlier-branch.md) | a node that runs on through a restore erases restored logs of an earlier branch | fixed |
| [3522](3522-survivor-s-checkpoint-frees-restored-blocks.md) | the checkpoint of a node that runs on through a restore has restored blocks freed | fixed |
| [3523](3523-confirm-voter-must-be-run-twice.md) | `confirm-voter` must be run twice after a restore that interrupted an epoch | **open** |
| [3530](3530-a-drain-holds-up-a-takeover.md) | a drain keeps logs from being taken over after a power cut and two losses | fixed |
| [3540](3540-lookup-waits-for-a-detour.md) | a takeover across a cut first waits 3 s to look the disk's name up | fixed |
| [3541](3541-torn-overwrite-refuses-a-removal.md) | after a power cut during write-back, a harmless removal can be refused | fixed |
| [3600](3600-survivor-points-restored-homes-away.md) | a node that runs on through a restore has restored homes drop their logs | fixed |
| [3601](3601-survivor-leaves-seats-waiting.md) | after a restore around a running node, keeper seats wait and health stays degraded | fixed |
| [3620](3620-a-new-address-leaves-a-node-down.md) | a running host whose address changes stays down | fixed |
| [3621](3621-commands-miss-a-distant-writer.md) | commands never reach a writer whose answers take over half a second | fixed |
| [3660](3660-no-start-without-the-log-device.md) | a node can't start while its log device is dead or hung | **open** |
| [3680](3680-a-log-off-the-grid-goes-one-commit-at-a-time.md) | a database's log off the 4 KiB grid goes one commit at a time, once its queue is deep | fixed |
| [3700](3700-repair-falls-behind-among-slow-hosts.md) | repair falls behind in a busy fleet that has slow hosts | fixed |
| [3701](3701-a-slow-host-goes-down-and-up.md) | a slow host goes down and up again and again | fixed |
| [3702](3702-slow-hosts-delay-other-gateways-writes.md) | slow hosts delay the writes of other hosts' guests | **partly fixed** |
| [3703](3703-a-starved-gateway-fails-its-guests.md) | a gateway on a starved host fails some requests long before the rest | **partly fixed** |
| [3704](3704-status-advises-removal-after-a-resume.md) | after `cluster resume`, status advises removing hosts that nothing waits for | **open** |
| [3705](3705-checking-a-fleet-takes-minutes.md) | checking a fleet, or looking it over, takes many minutes | **open** |
| [3706](3706-small-copies-are-read-one-a-tick.md) | after a power cut, a store is read at one small copy for each tick of the timer | fixed |
| [3707](3707-busy-gateway-misses-its-longest-wait.md) | `scripts/starve busy-gateway` misses its longest wait | **open** |
| [3780](3780-text-files-read-in-many-ways.md) | an NBD key file with a byte order mark is accepted, and its first key never works | fixed |
| [3781](3781-desktops-files-in-an-archive.md) | an archive of one image is refused for its desktop's own files | fixed |
| [3782](3782-full-data-directory-has-no-metric.md) | a full data directory has no metric or alert | fixed |
| [3783](3783-drained-drive-keeps-data.md) | a drive that "holds nothing" still has guests' data | fixed |
| [3784](3784-dashboard-in-trouble.md) | the dashboard misleads once something goes wrong | fixed |
| [3800](3800-a-new-address-restarts-a-node-that-cannot-start.md) | a new address restarts a node that can't start again | fixed |
| [3801](3801-one-broken-link-passes-the-guard-of-a-log-device.md) | one broken link lets a running VM's disk be taken from a node without its log device | fixed |
| [3802](3802-no-next-step-beside-a-dead-log-device.md) | after a power cut beside a dead log device, the status names no next step | fixed |
| [3803](3803-a-rolling-restart-stops-a-gateway-for-good.md) | a rolling restart stops a gateway-only node that can't start again | fixed |
| [3804](3804-a-gateway-only-node-is-never-marked-sick.md) | a gateway-only node that receives no large packets is never marked sick | fixed |
| [3805](3805-the-warning-ends-once-the-node-is-out.md) | the status stops saying that a node without its log device serves guests, once that is out | fixed |
| [3820](3820-risk-omits-given-up-hosts.md) | the next step's risk says nothing of hosts that were given up | fixed |
| [3821](3821-next-step-beside-a-restored-host.md) | the next step isn't enough beside a host that has gone back | **open** |
| [3822](3822-old-survivor-hides-the-fork.md) | a node of 0.3.0 that runs on through a restore hides the fork | **partly fixed** |
| [3840](3840-a-disk-out-of-service-expires-its-vms-runs.md) | runs of part of a VM expire every backup of the whole VM | fixed |
| [3841](3841-one-run-taken-twice.md) | backups with the same `run` can be of two instants | fixed |
| [3842](3842-a-stopped-vms-disks-share-a-run.md) | disks that were taken one by one have the same `run` | fixed |
| [3870](3870-health-dips-while-shards-change-hands.md) | health leaves `ok` while the founder hands over the catalog's shards | **open** |
| [3890](3890-old-survivor-costs-restored-blocks.md) | a node of 0.3.0 that runs on through a restore can cost restored blocks | fixed |
| [3900](3900-a-keeper-with-an-old-mark-stalls-audits.md) | one keeper's old mark makes audits of a deleted disk fail | fixed |
| [3910](3910-distant-writer-seems-silent.md) | a command misses a distant writer that seems silent between its answers | fixed |
| [4000](4000-old-survivor-writes-back.md) | a writer of 0.3.0 that runs on through a restore replaces restored blocks | fixed |
| [4001](4001-reboot-hides-a-survivors-fork.md) | a reboot just after a restore's confirmation hides the fork beside a node that ran on | fixed |
| [4080](4080-resent-write-lands-on-a-later-one.md) | after its node's restart, a device's open write lands on top of a later one | **partly fixed** |
| [4081](4081-failed-write-lands-after-a-snapshot.md) | a write that has failed takes effect after a snapshot has shown it lost | fixed |
| [4100](4100-new-secret-is-not-synced.md) | a power cut just after `change-secret` can lose the new secret | fixed |
| [4101](4101-watch-names-the-wrong-step.md) | after a power cut, `recovery watch` advises a command that isn't enough | **open** |
| [4120](4120-repeat-accepts-another-disks-clone.md) | a repeated CSI or Cinder clone accepts another disk's data | fixed |
| [4121](4121-novas-path-leads-to-another-volume.md) | after a rename, the path that Nova has kept leads to another volume | fixed |
| [4122](4122-csi-takes-renamed-for-absent.md) | CSI takes a renamed disk for a missing one | fixed |
| [4123](4123-plain-backup-after-an-encrypted-one.md) | a backup with no key is let through after an encrypted one | fixed |
| [4124](4124-proxmox-lists-a-draft.md) | Proxmox lists a killed import's draft as a volume | fixed |
| [4125](4125-template-freed-under-a-reader.md) | Proxmox frees a template that another host is reading | **open** |
| [4126](4126-a-twin-stops-other-devices.md) | one volume's twin keeps Cinder from bringing other devices back | fixed |
| [4140](4140-busy-device-fails-as-it-grows.md) | a busy device's requests fail as it grows | fixed |
| [4160](4160-probation-puts-a-well-host-out.md) | a host that is well again is kept down until it goes out, and two more failures then stop five hosts | fixed |
| [4180](4180-repair-crawls-when-every-host-is-starved.md) | repair crawls when every host is short of CPU | **open** |
| [4200](4200-torn-frame-revives-an-old-lap.md) | after a power cut, a block reads as an old version of itself, or as another disk's | fixed |
| [4201](4201-sector-misplaced-within-a-lap.md) | a sector that a drive misplaces within one lap of a keeper's file can pass for a record's | **open** |
| [4202](4202-crafted-versions-share-both-checksums.md) | versions of a block that are made to share both checksums can pass for each other | **open** |
| [4203](4203-store-grows-twice-at-once.md) | when space comes back to a nearly full drive, the store gives the same pages to two blocks | fixed |
| [4204](4204-last-drive-fails-under-health-ok.md) | a node's only drive hangs, or fails every read, and health stays `ok` | fixed |
| [4205](4205-busy-hosts-are-marked-down.md) | hosts take their busy drives for hung, and are marked down over and over | fixed |
| [4206](4206-busy-drives-are-called-stalled.md) | drives that are busy with reads are taken out of service as hung | fixed |
| [4207](4207-idle-log-device-dies-under-health-ok.md) | health stays `ok` for over 20 s after an idle node's log device dies or hangs | fixed |
| [4208](4208-removed-drive-takes-a-copy.md) | `drive remove` can take a copy away with a drained drive | fixed |
| [4209](4209-three-drives-destroy-one-last-write.md) | if three drives each destroy the same last write in a power cut, the disk goes on without it | **open** |
| [4210](4210-voter-is-replaced-by-its-own-vote.md) | a voter that comes back on its own data directory is replaced by the empty one that had asked | fixed |
| [4211](4211-hot-object-outruns-a-drain.md) | `drive drain` never ends while a guest keeps overwriting one object | fixed |
| [4212](4212-repair-is-late-after-every-node-has-restarted.md) | after every node has restarted, the last of a repair can be late beside slow hosts | **open** |
| [4240](4240-pending-snapshot-loses-inherited-blocks.md) | a group's snapshot of a clone loses the blocks that it inherited | fixed |
| [4241](4241-flattened-clone-is-never-billed.md) | an imported or flattened disk is never measured once its parent has gone | fixed |
| [4242](4242-rollback-bills-blocks-twice.md) | after a rollback, blocks that snapshots share are billed twice | fixed |
| [4243](4243-mirror-keeps-data-beyond-its-end.md) | a mirror that shrinks keeps its data unbilled, and has it again once it grows | fixed |
| [4244](4244-accept-loss-drops-a-block-map.md) | `accept-loss` throws away the last copy of a block map | fixed |
| [4245](4245-busy-disk-is-never-checked.md) | a busy disk with hundreds of snapshots is never checked or surveyed | fixed |
| [4246](4246-group-takes-the-guests-memory.md) | one snapshot of a host's large disks takes its node far beyond its memory, and stalls its guests | fixed |
| [4247](4247-check-keeps-every-pin.md) | after a power cut, `check` and the survey take memory for every version that snapshots keep | fixed |
| [4248](4248-lagging-copy-reports-a-loss.md) | a damaged copy that is behind reports a loss, though its block has only been replaced | fixed |
| [4280](4280-tool-carries-on-over-a-salvage.md) | a tool's connection outlasts an `accept-loss` that lost its writes, and an import has a hole | fixed |
| [4281](4281-saved-write-is-given-up-for-lack-of-room.md) | a write that a restore undid is given up with no fence, if there is no room to save it again | fixed |
| [4282](4282-hiccups-keep-a-host-down.md) | a host on probation that hiccups now and then stays down, and goes out | fixed |
| [4283](4283-disks-fail-while-the-voters-wait.md) | after a power cut, disks open, and then fail their writes while the voters wait | fixed |
| [4284](4284-three-emptied-survivors-let-given-up-hosts-restart.md) | hosts that were given up restart beside three survivors' empty folders | **open** |
| [4320](4320-undelete-cannot-be-repeated.md) | an `undelete` that is cut short can't be repeated, and the disk is then deleted | fixed |
| [4321](4321-late-command-reaches-the-trash.md) | a late `snapshot delete` strikes a disk in the trash, after its repeat was refused | fixed |
| [4322](4322-trash-counts-an-outage.md) | an outage of the network counts towards the trash's time | fixed |
| [4323](4323-made-up-name-changes-hands.md) | the trash hands a disk to a token with another prefix | fixed |
| [4324](4324-clone-outlasts-a-rename.md) | a customer's clone reads what another writes after the disk has been renamed for it | fixed |
| [4325](4325-follow-overflows.md) | a vm-host aborts any node with one number in its ticket | fixed |
| [4326](4326-ticket-from-the-future.md) | a vm-host gets another host's disk after its migration has been cancelled | fixed |
| [4327](4327-customer-takes-a-stopping-vms-path.md) | a customer takes another's socket path as that VM stops | fixed |
| [4328](4328-refused-attach-closes-a-socket.md) | a refused attach closes another customer's snapshot socket | fixed |
| [4329](4329-vm-host-gets-a-devices-export.md) | a vm-host is told a mapped device's export name | fixed |
| [4330](4330-local-user-passes-for-remote.md) | any local user can use a URL at a node that serves NBD only on loopback | fixed |
| [4331](4331-emptied-node-forgets-a-sockets-token.md) | a revoked token's snapshot socket stays open at a node whose data directory was emptied | fixed |
| [4332](4332-url-outlasts-a-leak.md) | a URL outlasts `change-secret --leaked` | fixed |
| [4333](4333-tokens-outlast-a-lost-secret.md) | tokens outlast a lost secret, though they are said to have ended | fixed |
| [4334](4334-node-that-missed-the-upgrade-takes-a-revoked-token.md) | a node that missed `cluster upgrade` takes a revoked token | fixed |
| [4335](4335-new-vms-user-reaches-old-sockets.md) | a new VM's user can read a deleted VM's snapshot, or write its disk | fixed |
| [4336](4336-idle-source-misses-growth.md) | after a migration is called off, `disk resize --reconnect` succeeds, and QEMU keeps the old size | **open** |
| [4337](4337-socket-keeps-an-earlier-token.md) | after going back and upgrading again, a snapshot's socket ends with an earlier token | **open** |
| [4338](4338-upgrade-after-going-back-suspends-tokens.md) | a host that was back on 0.4.0 while a lost secret was replaced suspends the new tokens | **open** |
| [4360](4360-csi-formats-for-a-files-contents.md) | a file's contents make the CSI driver format a volume that is in use | fixed |
| [4361](4361-half-formatted-volume-grows.md) | a CSI volume whose formatting was cut short never mounts once it has grown | fixed |
| [4362](4362-proxmox-gives-a-renamed-disk.md) | Proxmox gives a new VM another customer's disk, after a rename | fixed |
| [4363](4363-proxmox-view-can-be-written.md) | a snapshot's device under Proxmox can be written, and the next job reads the change | fixed |
| [4364](4364-proxmox-repeat-strikes-the-next-volume.md) | Proxmox repeats a delete by name, and strikes the next volume of that name | fixed |
| [4365](4365-cinder-reimage-keeps-old-data.md) | reimaging a Cinder volume leaves its old data wherever the image has zeros | fixed |
| [4366](4366-runners-both-drop-a-disk.md) | with `--share`, a disk that changes its VM on one host is never backed up again | fixed |
| [4367](4367-bare-mount-point-is-adopted.md) | a schedule with no disks, or a new disk's first backup, makes a bare mount point pass for the store | fixed |
| [4368](4368-cinder-volumes-are-one-vm.md) | a schedule takes all of Cinder's attached volumes for one VM | fixed |
| [4369](4369-vms-disks-are-taken-apart.md) | a Proxmox VM's TPM state is outside its run, and so are disks with another `vm` label | fixed |
| [4370](4370-run-of-fewer-disks-stands-in.md) | a week's first run takes the place of runs that have more disks | fixed |
| [4371](4371-retry-has-another-instant.md) | a backup that is retried after its VM has stopped doesn't match the rest of its run | fixed |
| [4372](4372-customers-with-one-label-are-one-vm.md) | two customers who choose the same `vm` label or owner stop each other's runs | **open** |
| [4373](4373-unknown-container-is-imported-as-raw.md) | a container that Kelpie doesn't know is imported as a raw disk | fixed |
| [4374](4374-differencing-vhdx-is-not-named.md) | a differencing VHDX is refused without its cause | fixed |
| [4375](4375-restored-disk-is-sent-in-the-clear.md) | a restored disk is backed up unencrypted, though its name's last backup is encrypted | fixed |
| [4376](4376-store-brings-back-an-earlier-backup.md) | a backup store can bring back an earlier backup of the same name and key | **open** |
| [4377](4377-racing-writes-take-one-name.md) | on an S3 store that ignores `If-None-Match` only in a race, two backups take one name | **open** |
| [4378](4378-store-forges-a-base.md) | a store without the key makes an encrypted backup restore with wrong bytes, or another disk's | fixed |
| [4379](4379-resumed-restore-has-lost-blocks.md) | a restore that is repeated after `accept-loss` succeeds, and its disk has lost blocks | fixed |
| [4380](4380-verify-misses-a-missing-manifest.md) | `verify` succeeds though a backup's manifest is missing | fixed |
| [4381](4381-guests-bytes-hide-its-disk-in-an-archive.md) | four bytes from a guest make an archive's import take another file as the disk | fixed |
| [4382](4382-whole-stream-is-refused-as-truncated.md) | a whole raw disk from a pipe is refused if its superblock states more than its size | fixed |
| [4400](4400-reads-fail-while-data-moves.md) | reads fail while data is moving to new hosts | fixed |
| [4401](4401-slow-drive-fails-a-moved-disks-reads.md) | one slow drive fails the reads of a disk that has just moved | fixed |
| [4402](4402-read-waits-for-a-hung-drive-beside-pieces.md) | a read waits 6 s for one hung drive, though well hosts have every block | fixed |
| [4500](4500-readers-starve-write-back.md) | guests that only read stop write-back and repair, and other guests' writes fail | **open** |
| [4501](4501-slow-drives-stop-a-disk.md) | on slow drives a disk stops for 25 s, though the mean wait is a fraction of a second | **open** |
| [4502](4502-failing-log-device-restarts-for-ever.md) | a log device that fails only the logs' writes makes its node exit once a second, without end | **open** |
| [4503](4503-failing-last-drive-never-goes-out.md) | a node whose only drive fails its writes of objects never goes out | **open** |
| [4504](4504-slow-source-holds-up-repair.md) | one host with a slow link holds up the repair of well hosts | **open** |
| [4505](4505-unsaved-anchor-stops-every-disk.md) | after a power cut, one anchor that can't be saved stops every disk, while `status` says that disks are served | **open** |
| [4506](4506-deleted-disks-snapshot-hangs.md) | a read of a deleted disk's snapshot hangs, instead of failing | **open** |
| [4507](4507-group-waits-for-another-disks-queue.md) | a group of snapshots holds one guest's writes until another disk's queue has drained | **open** |
| [4508](4508-accept-loss-seats-a-new-host-alone.md) | `accept-loss` makes a new host the only voter before it has joined, and can't then be repeated | **open** |
| [4509](4509-cloned-host-takes-the-originals-place.md) | a cloned host takes the original's place at its next restart | **open** |
| [4510](4510-hung-gateway-misses-a-new-era.md) | a gateway-only node with a hung drive and no client never takes on a new era | **open** |
| [4511](4511-emptied-gateway-cannot-join.md) | an emptied gateway-only node can't join while the hosts in its `join` are away | **open** |
| [4512](4512-limited-device-fails-as-it-grows.md) | on Linux 6.12, a busy device with a rate limit gets I/O errors when its disk is grown | **open** |
| [4513](4513-take-over-takes-a-running-vms-disk.md) | `--take-over` or a plain `detach` takes a running VM's disk if its migration's source is still listed | **open** |
| [4514](4514-follow-fences-and-then-refuses.md) | `attach --follow --force` fences the running VM, and then refuses its own socket | **open** |
| [4515](4515-outage-wait-misses-a-running-guest.md) | `--outage wait` succeeds and is shown, but a running guest still gets errors | **open** |
| [4516](4516-managed-follow-ignores-outage.md) | `attach --follow --managed` ignores `--outage` | **open** |
| [4517](4517-waiting-write-freezes-a-device.md) | on full drives, one waiting write stops all of a device's reads once its disk is grown or its node restarts | **open** |
| [4518](4518-device-waits-despite-outage-fail.md) | a device with `--outage fail` waits without limit if its node restarts during an outage | **open** |
| [4519](4519-grow-in-a-migration-pauses-the-guest.md) | `kelpie libvirt grow` during a migration leaves an NBD guest paused | **open** |
| [4520](4520-hung-store-stops-every-schedule.md) | one store that hangs stops every schedule | **open** |
| [4521](4521-unfinished-backups-keep-a-store-full.md) | after a store has filled once, unfinished backups keep it full | **open** |
| [4522](4522-schedule-matches-nothing-silently.md) | a schedule that can match no disk is accepted, and nothing says that it backs nothing up | **open** |
| [4523](4523-made-up-runs-stall-the-runner.md) | one customer's made-up runs stall the runner for everybody | **open** |
| [4524](4524-mirror-ends-while-the-name-is-free.md) | `mirror --every` ends for good if its original's name is free for a moment | **open** |
| [4525](4525-failed-mount-pins-a-volume.md) | after one failed mount, a Kubernetes volume can't leave its host or be deleted | **open** |
| [4526](4526-cinder-restart-pins-a-volume.md) | a restart of Cinder during a job leaves the volume stuck at that host | **open** |
| [4527](4527-cinder-upload-removes-a-device.md) | uploading a stopped VM's volume as an image removes that VM's device | **open** |
| [4528](4528-ha-misses-a-volume-with-another-id.md) | Proxmox's HA can't recover a guest that has a volume with another id | **open** |
| [4529](4529-dead-hosts-view-blocks-deletes.md) | while the host of an interrupted backup is down, a container's snapshot and volume can't be deleted | **open** |
| [4530](4530-late-unmap-removes-a-later-device.md) | a late `unmap` removes a later `map`'s device | **open** |
| [4531](4531-release-misses-an-earlier-attach.md) | `detach --owner` and `unmap` don't call off an earlier `attach` or `map` | **open** |
| [4532](4532-csi-takes-a-renamed-volume-for-deleted.md) | CSI says that it has released and deleted a volume that was renamed out of its prefix | **open** |
| [4533](4533-cloud-init-drive-cannot-be-regenerated.md) | a running Proxmox VM's cloud-init drive can't be regenerated | **open** |
| [4534](4534-unplugged-read-only-drive-stays-in-use.md) | after a node's restart, an unplugged read-only drive can't be removed while its VM runs | **open** |
| [4535](4535-parallel-plugs-spoil-a-restore.md) | disks that are attached together for hot-plugging make libvirt's hook refuse a sound restore | **open** |
| [4536](4536-lone-plugged-disk-stays-reserved.md) | a hot-plugged disk stays reserved if its domain has no other disk of Kelpie's | **open** |
| [4537](4537-readded-schedule-misses-its-first-run.md) | a schedule that is removed and added again can miss its first run | **open** |
| [4538](4538-schedule-deletes-a-backups-base.md) | `backup create` fails if a schedule deletes the snapshot that it builds on | **open** |
| [4539](4539-no-start-on-a-full-xfs.md) | a node can't start while its data directory is on a full XFS | **open** |
| [4540](4540-customer-takes-all-nbd-connections.md) | one customer takes all of a node's NBD connections | **open** |
| [4541](4541-arrivals-outgrow-memory.md) | one customer's calls to `/v1/node/arrivals` take a node far beyond its memory bound | **open** |
| [4542](4542-refusals-outgrow-memory.md) | a refusal repeats a malformed body 14 times over, and unread ones take a node beyond its memory bound | **open** |
| [4543](4543-labels-spend-others-tickets.md) | one customer's label commands spend another's tickets | **open** |
| [4544](4544-runbook-skips-a-needed-step.md) | the runbook's restore with deleted anchors leaves every disk stopped | **open** |
| [4545](4545-upgrade-exits-0-and-does-nothing.md) | `cluster upgrade` exits 0 and says that the format is the newest, and leaves it at 11 | **open** |
| [4546](4546-swapped-mounts-look-like-a-lost-identity.md) | with two mounts swapped, the node says that its identity is gone, and advises `--rejoin` | **open** |
| [4547](4547-access-log-leaves-changes-out.md) | the access log leaves out refused changes, and part of a large group of snapshots | **open** |
| [4548](4548-month-is-refused.md) | `--every 1mo` and `--trash 1mo` are refused, and `1m` is a minute with no word | **open** |
| [4549](4549-tree-matches-snapshots-by-name.md) | `disk tree` shows old clones under a new snapshot of the same name | **open** |
| [4550](4550-old-backup-loop-fails-on-the-trash.md) | the nightly backup loop of 0.3.0's runbook fails once any disk is in the trash | **open** |
| [4551](4551-dashboard-moves-its-stale-time.md) | the dashboard's "Out of date since" jumps to the time of a click | **open** |
| [4552](4552-dashboard-shows-a-full-cluster.md) | after nodes return, the dashboard shows an empty cluster as full | **open** |
| [4553](4553-dashboard-blames-the-serving-node.md) | the dashboard says that the serving node doesn't answer, when it waits for others | **open** |
| [4554](4554-dashboard-search-misses-disks.md) | the dashboard's search ends at 50 disks with no word, and misses new ones | **open** |
| [4555](4555-dashboard-title-stays-healthy.md) | the dashboard's title stays "Healthy" when its node has stopped | **open** |
| [4556](4556-dashboard-focus-changes-disks.md) | the keyboard's focus moves to another disk as the dashboard's rows change places | **open** |
| [4557](4557-power-cuts-after-a-resume-split-the-eras.md) | power cuts just after a resume leave the hosts in two eras | **open** |

<!-- End of the list. -->
