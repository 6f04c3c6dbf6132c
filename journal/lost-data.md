# Health when data has no copy left

**The problem.** Five hosts, three destroyed, one added, `accept-loss`: `check` found two objects lost, and `status` said
"Everything has three copies". Recovery and health both start from the copies that exist.

**The rule.** Everything is on three hosts at each `ok`, so nothing can be lost until three hosts' folders have gone since.
The epoch lists those folders, in the same step that gives them up, so there is no moment at which health could say ok by
mistake. Only a list of three hosts costs a survey of the inodes. `docs/objects.md` has the details.

**Only thought about.**

- Suspecting just the partitions whose three homes are all on the list. It isn't sound: write-back passes over late
  holders, and copies that are being moved aren't at their homes yet.
- Never emptying the list but by a survey. It is simpler, but every third ordinary failure would raise the alarm.
- Surveying from the keepers' marks, which needs no writer. A keeper's mark may be old, and says nothing of staged writes.

**What else turned up.**

- Overwriting a lost block didn't bring it back: the write became a patch on an object with no base. Freezing the disk,
  which is what a rollback already did, sends it to a new object.
- After a salvage, a write to an object raised its version past the lost records, and so showed whichever of them a
  holder happened to have. Freezing ends that too.
- A salvage waited for a checkpoint while holding the disk's takeover lock. With the inode lost, `accept-loss` couldn't
  finish and the disk couldn't be deleted.
- A command whose ticket had fallen out of the 256 that are remembered was refused as superseded, and the client then
  repeated it with a new ticket. Its outcome is now unknown.

**The cost.** In the simulator's storm at 200 nodes, health was ok 54.8 s after a rack of ten went out, against 52.8 s with the
survey switched off, and there was one more epoch. That is one run each. Many thousands of idle disks weren't tried: a survey has every idle disk's log taken over once, as `check` does.

## Restarts count too

The list had only folders that were given up. Three nodes that kept their identities but lost their objects left health at `ok`, on real processes and in the simulator. So did three that
found their block maps ruined while they ran, since a ruined copy is dropped without a trace. Both now put their hosts on the list. The price is one more epoch after each restart, and a survey after each power cut.

Only thought about: having peers remember how far each node's store had got. It would spare most of those surveys, but it misses whatever came after the last report, and that is what a rollback takes.

## A deletion that the catalog forgot

A salvage of a catalog shard can lose the record of a deletion, and that kept health degraded for good in three ways. Each has a test in `crates/testing/sim/tests/sim/losses.rs`.

| What is left | Now |
|---|---|
| The name, and a log that says "deleted" | The survey takes the name away. |
| The name, and no log | `disk delete` works. It isn't automatic, since a disk that lost all five keepers looks the same. |
| No entry, and a log that a clone still needs | It gets an entry with no name, so that its log is looked after. |

The test of the last passed at first without the fix: the survey had just given the log a writer, which moved it when nodes joined. It now waits for that writer to go.
