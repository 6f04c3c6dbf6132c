# One instant for several disks

**Problem.** An operator's trial had a guest write a counter to two disks in turn. With two `snapshot create` in a row, 6 of 15 pairs were states that never existed.
A group needs two things that one disk gets from its log for nothing: one instant, and all or none. [The manual](../docs/snapshots.md) has the result.

Only the chosen designs were built. The others were thought through, and not tried.

## The instant

| Option | |
|---|---|
| Only disks on one gateway, decided in one turn of its thread | The first plan. But a gateway's disks are on several threads, an idle disk's writer is wherever it happened to be taken up, and a migrating VM has two gateways |
| Stamp writes by a clock, and cut at a time | Rests on clocks |
| Pause all, snapshot all, resume all, with a time limit on the pause | A pause that has run out gives a wrong answer, unless somebody checks. It also holds guests while the snapshots commit |
| Log the snapshot first, and hold back only the answers to later writes | A read could show a held write, and lead the guest to its next |
| **Pause and give a cut; then log the snapshot only if nothing has been written since** | Chosen |

The check is on the writer's state, and knows nothing of the pause. So the pause may end at any time: by its limit, with its node, or because the disk has moved to another thread. A guest goes on as soon as its own disk's record is appended, before any sync.
A cut has the session's number as well as a position, since a writer that has been replaced may give a cut, and positions repeat.

Whatever may be slow comes in a step before the pause: takeovers, room in the log, and other groups with the same name.
A limit on each pause wasn't enough, since failing groups could follow each other without a gap. So a disk rests for as long as its last pause took.

## All or none

| Where the decision is | |
|---|---|
| Nowhere: take them visibly, and delete them after a failure | A backup could read one that isn't of the instant, and a dead maker leaves some |
| In the first disk's log | That disk could then not be deleted until all the others had heard |
| **In the catalog, with presumed abort** | Chosen. Its shards always have an owner, and already do chores |

A group that is made is remembered only until its disks know. One that isn't needs no entry: the question goes on record in the shard's last 256 commands, against the count in the first disk's ticket, so a late commit is superseded or too old.
That record is by the disk and the snapshot's name, and not by the command. So the refusal of a repeat ends the first attempt too, which promise C2 needs.

Each attempt has a random id of its own. The first sketch named a group by its tickets. Two copies of one command would then have shared their snapshots, with one disk cut by each.

A pending snapshot may be shown on another disk already, so whoever lists snapshots or misses one by name waits for it. That wait is in the asker, and not in the writer: surveys and `accept-loss` describe disks while the catalog has no majority.
`disk show` doesn't wait either, so its count of snapshots may lag by those seconds.

## Checks

The model (`model/src/groups.rs`) has two disks, three writes and two attempts, as copies or as a command and its repeat. It has no pause at all. It finds harm in leaving out each of its seven rules.

Scripts kill the maker, cut it off, kill each gateway, and cut everybody's power, at 24 moments of a group each. For a gateway it is 84: of the first 24, only one fell where its death fails the group, and the script wants two. `kelpie-sim --groups` adds a VM with two busy disks and an idle one to each seed.

With `IgnoreCuts`, which has neither the pause nor the check, a script with one gateway a millisecond further away fails at once. Seeds catch it seldom: the search for one took over a minute, so CI has only the script.
Disks that are asked together are cut less than one write apart, unless a link is slow.

The script with a gateway 300 ms away first took its tickets over that link too, and one was unavailable before any group had begun. It now takes them beforehand.

## Timings

Six nodes of a release build shared three cores and a tmpfs, on a machine with a load of 130. A guest wrote a counter to two disks of 100 GB in turn, at two gateways, and the command went to a fifth node. The other disks were idle, unless *loaded*: two more guests then kept 16 writes of 16 KiB under way. Each row ran once, and a command's time includes starting `kelpie`.

| | Median and worst command, ms | Wrong pairs | That guest's longest write, ms |
|---|--:|--:|--:|
| No snapshots | | | 22 |
| Two commands in a row | 20 each | **30 of 30** | 12 |
| Groups of 2 | 25, 32 | 0 of 30 | 9 |
| Groups of 8 | 35, 60 | 0 of 30 | 11 |
| Groups of 64 | 165, 434 | 0 of 10 | 15 |
| No snapshots, loaded | | | 12 |
| Groups of 8, loaded | 138, 276 | 0 of 30 | 26 |
| The same, with the maker frozen at a random moment for 0.7 or 2.6 s | | 0 of 16 | 503 |

By the gateways' own count, a group of 2 or 8 held that guest for 0.4 ms on average, one of 64 for 1.4 ms, and a loaded one for 2.7 ms. One freeze of the 16 fell within a pause, and the command's second try made that group.
