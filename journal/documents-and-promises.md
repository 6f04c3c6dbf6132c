# The documents against the promises

A reading of the manual of 0.2.0 found 38 places where it contradicted itself or narrowed [a promise](../docs/promise-list.md), and 19 things that were weaker than at fa0616ac. Each was checked against the code and documents of 0.3.0.
No promise was weakened, and D14 lost its exceptions. Each new bug's page says whether a test shows it. The rest was only read.

## Contradictions and narrowings

| | Promise | What stood against it | Outcome |
|--:|---|---|---|
| 1 | D2, D11 | Old voters can bring an old cluster back. | Listed: [2](bugs/02-removed-voter-forks.md), [127](bugs/127-keeper-restored-long-ago.md), [130](bugs/130-removed-a-second-time.md), [136](bugs/136-five-voters-rolled-back-with-former-ones.md) |
| 2 | D2 | A resume loses writes after one rollback, or one erased write. | Fixed: [1722](bugs/1722-resume-after-a-rollback.md), [1603](bugs/1603-resume-misses-an-erased-commit.md). Two rollbacks, or `--yes`, are now listed: [2490](bugs/2490-resume-after-two-rollbacks.md) |
| 3 | D20 | The runbook counted hosts that missed a resume among the two losses. | Corrected, since they count again when they return. The exceptions are [1600](bugs/1600-absent-hosts-count-as-losses.md), [1200](bugs/1200-a-second-resume-with-two-of-the-first.md) |
| 4 | D25, O5 | A later drive turns readable blocks into errors. | Fixed: [1900](bugs/1900-a-later-drive-counts-as-good.md) |
| 5 | D2 | Losses are counted over the whole cluster, and not over one write's holders. | No conflict. D2 is for each write, and the goals too ask only for D21 beyond two losses |
| 6 | D4, D12 | D14 excepted proxies, and a vhost-user guest or an export that was there already. | Neither of the last two can share a disk with a URL now. Proxies are listed: [2480](bugs/2480-closed-write-through-a-proxy.md) |
| 7 | D11 | A node on an older folder "runs at once". | Wording, corrected: it counts only in quorums that bear its having forgotten |
| 8 | S5, S6 | Requests fail early or late, and the list of tests said that none does. | Corrected there. Listed: [77](bugs/77-outages-add-up.md), [78](bugs/78-deep-queue-is-late.md), [245](bugs/245-young-request-fails-with-an-old-one.md), [246](bugs/246-slow-disk-is-refused.md), [306](bugs/306-qemus-outages-add-up.md) |
| 9 | S6 | A vhost-user request waits while its node has no process. S6 also excepts rate limits and a paused gateway. | Listed: [2481](bugs/2481-vhost-waits-without-its-node.md). A rate limit is the operator's request for a wait, and a paused gateway can answer nothing |
| 10 | L5, S15 | Errors and false verdicts at 600 nodes, and waits of over 30 s. | Listed: [1060](bugs/1060-600-starved-nodes-are-slow-to-return.md), [1582](bugs/1582-a-fleet-falls-behind.md), [1384](bugs/1384-an-error-on-a-starved-machine.md) |
| 11 | | Goals for speed and repair are missed or unmeasured. | They are goals, and the README and the page on performance say so |
| 12 | S7, S13 | Power cuts and drains need an operator. | Listed: [135](bugs/135-power-cut-needs-an-operator.md), [284](bugs/284-power-cut-waits-for-one-host.md), [629](bugs/629-draining-host-does-not-count.md), [1000](bugs/1000-a-removal-that-few-remember-needs-an-operator.md), [1200](bugs/1200-a-second-resume-with-two-of-the-first.md), [1202](bugs/1202-removed-voter-runs-on.md) |
| 13 | O6 | Some disks stay stopped after a resume. | [1422](bugs/1422-a-torn-frame-stops-a-resume.md) is fixed, and [1200](bugs/1200-a-second-resume-with-two-of-the-first.md) listed. One run's 17 were [probably one gateway's](short-of-cpu.md), with three keepers away; that is still unchecked |
| 14 | R3, R7 | A salvage ends the reservation, and gives up an unmounted host's writes. | A bare mount point is refused: [1931](bugs/1931-bare-mount-point-is-taken-for-empty.md). A salvage may have lost a detach, so R5 needs the rest. Needing one within two losses is listed: [1600](bugs/1600-absent-hosts-count-as-losses.md), [1713](bugs/1713-cut-leaves-unreadable-sectors.md), [2279](bugs/2279-moved-folders-fork-busy-disks.md) |
| 15 | R14 | Some saved guests aren't checked. | Listed: [1040](bugs/1040-saved-guests-that-carry-no-stamp.md) |
| 16 | S18, L1 | Full drives stop reads and opens, and memory runs out. | [612](bugs/612-creates-take-the-keepers-reserve.md), [631](bugs/631-sudden-fill-spends-the-reserve.md) are fixed. Listed: [165](bugs/165-no-room-for-inherited-tail.md), [166](bugs/166-too-many-opens-while-full.md), [220](bugs/220-evacuation-cannot-reseat.md), [230](bugs/230-read-waits-for-a-refused-write.md), [632](bugs/632-inherited-tails-outgrow-the-cache.md) |
| 17 | S17 | The drive of `--data` takes its node with it. | Listed: [2482](bugs/2482-data-drive-ends-its-node.md) |
| 18 | S11 | A member's lie can crash a node. | Listed: [2483](bugs/2483-a-lying-member-can-crash-a-node.md) |
| 19 | X8 | URLs can take every connection, and a QEMU may delay a restart. | Fixed: [1846](bugs/1846-one-tenant-takes-all.md), [2489](bugs/2489-one-url-takes-every-connection.md). The delay is still [a lead](leads.md), and the changelog's two claims are corrected |
| 20 | X4, X5 | A core file has the secret, and a disk's log has its export's name. | No conflict: a core file is memory, and X5's log is the one that a node prints. Data files are private |
| 21 | X11 | Tokens outlast only five changes of the secret. | Now 90, and listed: [1847](bugs/1847-tokens-end-at-sixth-secret.md) |
| 22 | X1 | A revoked token works at a cut-off node, or after a restore. Sockets' paths aren't confined. | Listed: [2487](bugs/2487-cut-off-node-takes-a-revoked-token.md), [2020](bugs/2020-restore-revives-token.md), [2488](bugs/2488-socket-paths-are-not-confined.md) |
| 23 | X1 | A host's token can take any disk. | Fixed: [1990](bugs/1990-host-token-takes-any-disk.md) |
| 24 | D19 | A raw image that is cut short becomes a smaller disk. | Listed: [2050](bugs/2050-raw-image-cut-short.md) |
| 25 | D27 | A backup succeeds on a damaged ancestor. | Fixed: [1781](bugs/1781-backup-built-on-an-emptied-pack.md), [1960](bugs/1960-backup-built-on-a-rotten-pack.md) |
| 26 | | Transfers beyond 32 wait, or are refused. | Wording, corrected: the node refuses, and `backup` asks again |
| 27 | S5, S9, D15 | Four departures from the specifications, three hang-ups, and a bound of 32 MiB. | Any size is now served: [534](bugs/534-requests-over-32-mib.md). Listed: [2484](bugs/2484-departures-from-the-specifications.md), [142](bugs/142-long-read-hangs-up.md), [591](bugs/591-live-client-is-hung-up-on.md). `resize --reconnect` asks for its hang-up |
| 28 | C13 | `--pause-disks` stops every disk. | No conflict: that is what the flag asks for, and without it the restart is refused |
| 29 | O3 | Nobody goes out in a mass failure. | Listed: [2485](bugs/2485-nobody-goes-out-in-a-mass-failure.md) |
| 30 | C6 | Health is `ok` over unread damage, and over a snapshot with no blocks. | Listed: [2491](bugs/2491-health-is-ok-over-unread-rot.md). Fixed: [1480](bugs/1480-a-snapshot-returns-without-its-blocks.md) |
| 31 | L3 | An unreadable map keeps its space, and a waiting shard stops freeing. | Listed: [2486](bugs/2486-unreadable-map-leaks-its-pages.md), [881](bugs/881-one-absent-host-stops-all-freeing.md) |
| 32 | D24 | A stray can stop logs. | The fault model says so. Listed: [1602](bugs/1602-a-stray-can-stop-logs.md) |
| 33 | S3 | Takeovers are late from 20 ms, or from 50. | Both are so: timeouts grow from 20, and work queues from 50. Listed: [1601](bugs/1601-takeover-is-late-in-congestion.md) |
| 34 | S13 | Five hosts need no operator, unless one was `out`. | Corrected in the page on the log, and in [135](bugs/135-power-cut-needs-an-operator.md) |
| 35 | | The help of `down` spoke of unsaved writes, and that of `confirm-voter` of fewer than five voters. | Corrected |
| 36 | | `weight` was called relative in the package's settings. | Corrected |
| 37 | | Disks were said to have no attributes, but have labels. | Corrected |
| 38 | | The README gave only the best case of the main figure. | It has the others too |

## Weaker than at fa0616ac

| | What | Outcome |
|--:|---|---|
| 1 to 3 | A migration goes one way, a replaced client's flush may succeed, and each node has its own export. | Deliberate, and in the changelog already |
| 4 | A URL ends with its node's process, or after an idle hour. | Added to the changelog's breaks |
| 5 | `down` no longer exits 3 for unsaved writes. | There are none. The help and the changelog say so |
| 6, 7 | Tokens open the API, and whoever sees one can use it again. | The second is added to the breaks |
| 8 | A killed relay hangs its VM. | Added to the breaks, and listed: [2481](bugs/2481-vhost-waits-without-its-node.md) |
| 9 | All vhost-user needs QEMU 7.2. | In the changelog already |
| 10 | New waits for an operator. | Added to the changelog. [1560](bugs/1560-a-loss-after-an-interrupted-resume.md) is fixed, and the rest are listed |
| 11, 12 | Late takeovers, and freeing that waits for a host. | Added to the breaks. Listed: [1601](bugs/1601-takeover-is-late-in-congestion.md), [881](bugs/881-one-absent-host-stops-all-freeing.md) |
| 13 | A store that was busy at a crash is read before `ok`. | Added to the breaks |
| 14 | Repair stops at 95%. | In the changelog already |
| 15 | Untrue reports of losses after power cuts. | Added to the changelog. Fixed: [1480](bugs/1480-a-snapshot-returns-without-its-blocks.md), [1581](bugs/1581-damage-in-every-copy-after-a-power-cut.md), [1583](bugs/1583-slow-write-back-is-called-a-loss.md) |
| 16 | Errors at 600 nodes, where the changelog said "no longer collapses". | Corrected |
| 17 | The known issues had left the README, and some had no test. | They are back, and `scripts/known-issues` requires a test or the words that there is none |
| 18 | Early `accept-loss` and later drives were no longer listed. | See 4 and 14 above |
| 19 | More CPU for each I/O on a real drive. | Added to the breaks |

## Unkept promises that the known issues lacked

The README claimed to list every one, and the fault model that two losses cost nothing but a confirmation. The second now names bugs 1600 and 1713. Besides those above, these were missing:

| What | Outcome |
|---|---|
| Hosts that were given up go on by themselves. | Listed: [1725](bugs/1725-given-up-hosts-go-on.md) |
| `--rejoin` erases last copies; a late write-back follows a salvage; a copy is dropped on coverage alone. | Fixed: [1729](bugs/1729-rejoin-erases-last-copies.md), [1721](bugs/1721-late-write-back-after-a-salvage.md), [1712](bugs/1712-returning-hosts-win.md) |
| A resumed source leaves its destination stale; a later folder is taken up. | Listed: [1727](bugs/1727-stale-guest-is-served.md), [1728](bugs/1728-later-folder-is-taken-up.md) |
| `accept-loss` gives up a drive that is on a shelf, and a second restore undoes what was written since the first. | Each does what it says, beyond two losses. What led to the second is listed: [703](bugs/703-early-confirmation-locks-out.md) |
