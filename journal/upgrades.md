# Upgrades without a stop

## The problem

Every change of format needed all nodes and VMs stopped, and there was no way back but a copy of the folders. Every build called itself 0.1.0. Five fixes had changed format 9 without raising its number, and nothing noticed.

## Who says what may be written

Only the last was built.

| Option | Against it |
|---|---|
| Each connection agrees on a version | Records and pages are stored by nodes that don't read them, and are read later by a third. Calls are relayed unread. |
| Each node converts as it starts, as from format 9 | No way back, and old peers can't read what it writes. |
| One format in the epoch, which an operator raises | Each change needs both layouts for one release. |

One number covers the folder and the wire, since a log's record is both.

- **The epoch's hash is of a difference encoded again.** A new field would make two releases hash one decision differently. Keeping the decided bytes would have meant carrying them through the votes, the history and the folder. Instead a difference's layout is frozen, and ends in a list of variants, so encoding again gives the decided bytes.
- **A successor must fold a log into the same pages,** and nodes hear of an upgrade at different times. So a change to folding must come by a record in that log. No format has needed one yet: this is a written rule, and nothing checks it.
- **A view has a format only once the folder does.** Otherwise a power cut could leave new records in a folder that an old release would open. A keeper may still store another's new record first, but its old release is then refused by every peer.
- **A node can be taken back while the upgrade is being decided.** Asking every member first narrows that race and can't close it. So a node never adopts an epoch whose format it lacks. A test moves a voter's return across the round, in 80 steps.
- **No single peer stops a running node.** An upgraded drill would otherwise end the real hosts. Most of its voters must refuse it.

The rules of agreement are unchanged, so no model was.

## Calls that come before the upgrade

The manual said that nothing new is sent before `cluster upgrade`, but 0.3.0 sends three calls then. None is stored, and each goes only to a node whose release has it. Holding them back would have left their bugs open for the days before that command, so the manual was changed.

The epoch can be out of date about a node that has just gone back to 0.2.0. What follows was read from that release's source, and not run.

| Call | Goes by the release in | 0.2.0 | The caller |
|---|---|---|---|
| `IsLeaving` | the epoch | rejects an unknown kind unread, and relays one unread | counts the node as silent, and never as having said no |
| `HasGrown` | the epoch | the same | goes on as for a node that doesn't answer |
| `WaiveMargin` | that process's own last answer | can't decode it | says that the outcome is unknown |

## Noticing a change

| Option | Against it |
|---|---|
| Encoded samples, or `serde-reflection` (not tried) | Most types are private, and somebody must remember to list each new one. |
| Reading the source with `syn` | A rename counts as a change. A type from another library is only a name. |

Code that lays bytes out by hand is hashed, which shows that it changed but not how. A field whose meaning changes isn't seen at all.

## Showing it

No two releases can share a cluster yet. Gating labels on a format 11 would have shipped a format 10 that no release ever wrote alone. So `scripts/next-release` edits a copy: in its format 11 the member record, every difference and every guest's log record are unreadable to this release.
That needs a second release build, so it isn't in CI. There, the membership's tests give nodes different releases, and real processes restart on one binary.

These ran on 32 shared cores, at a load of 50 to 110.

| Run | Result |
|---|---|
| The audit's `upgrade`, seeds 1 and 2: seven nodes go over, four go back and over again, the format is raised, and some are killed at once | Both passed: 2,077,575 requests, 1,208,246 of them through relays, and 36 faults. Those include 16 batches of restarts, and emptied and rolled-back folders. The longest stall was 9.0 s. |
| The same from 0.2.0 itself to 05781b6d, seeds 1 to 3, at a load of up to 140 | All passed: 4,616,371 requests, 2,688,278 of them through relays, and 57 faults. The longest stall was 9.2 s. |
| `cluster restart --to` on nine idle nodes in three racks, in two commands | Five batches in 11 s. `cluster upgrade` was refused in between, with the three names. |
| An old newcomer after the upgrade; fa0616ac against this release, both ways | Each exited with its message. |

The stand-in's relay is this release's, so its runs don't try a changed link. Nor has a restart been timed on a large cluster, where each node costs two epochs for its maintenance.
