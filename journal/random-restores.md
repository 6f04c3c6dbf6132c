# Random restores in the simulator

## The problem

Bugs [700](bugs/700-later-files-after-a-restore.md) and [750](bugs/750-backups-made-in-turn.md) were found by testers, and each was narrowed several times. Every fix passed the script that was written for it,
and the next tester found another order of events. The simulator's random faults never rolled back more than two hosts, so thousands of clean seeds said nothing about restores.

## The choice

| Option | Why, or why not |
|---|---|
| One more fault in the usual seeds | Not built. Their judge takes a disk's history for one line, and their nemesis has a budget of two losses. It would also have changed the schedule of every seed that a bug's page names. |
| More scripts | They show only the orders that somebody has thought of, which is how we got here. |
| **A schedule and a judge of their own** | Built, as `kelpie-sim --restores`, in `crates/testing/sim/src/restores`. |

A seed has five to ten hosts, with up to two drives each, and eight names for disks. Every history uses the same names, so that ids and positions collide. One customer at a time writes, and makes and deletes disks, snapshots and clones. Once or twice:

1. The hosts are backed up, at once or in up to four turns with work between.
2. The backup may be drilled. That runs in a second simulated world with the same names and addresses, so the real cluster doesn't even lose power.
3. The cluster may go on, and then be restored, by files or by volumes. If logs are stranded, half of the seeds run `accept-loss`.
4. One or two hosts start on a folder or a drive of a history that was undone or drilled, a quarter of them as the power returns. Those that the cluster shuns are wiped.

It ends with a power cut, so that no cache or writer hides a wrong block. Half of the seeds with no losses then lose two hosts for good, and remove them.

Half of the seeds lose, repeat and hold up 0.1% or 1% of their messages. Backups and power cuts often come in the middle of a write or a command, hosts start up to some minutes late, and one may be left out of a restore by files.

**The judge** keeps, for each disk and snapshot, the set of whole images that it may be. A backup that is made host by host widens that to every image between the first turn and the last, and each read rules some out.
So a disk must come back as of one moment, and can never change its mind. A write that was saved since must always be readable.
An older block may be an error only after backups that were made host by host, if its disk was in use between them or in the 90 s before, and only until it has once been read. `check` must then name the disk, and health must not be `ok`. A stray excuses nothing.

## What it finds on the old rules

    kelpie-sim --restores --seeds 0..200

This was run with `fa0616ac`'s rules for restores, at `9bd1cafb`, with the schedule of `dcc919cd`. **115 of 200 seeds failed.** Seeds shift with the code, so the numbers below hold only there.

| Failure | Seeds |
|---|--:|
| A wrong block | 35 |
| A disk is gone, or won't open | 28 |
| A saved block can't be read | 20 |
| `check` passes a disk that can't be read | 10 |
| Health doesn't return | 9 |
| An undone snapshot or disk is back | 6 |
| A command on a sound disk fails | 5 |
| Stopped after two minutes of real time, and not looked into | 2 |

- **Bug 700:** 108 of the failures came after a stray had turned up. In seed 43 two later folders turn a saved write into zeros. In seed 97 one drive of a drill makes a disk read another disk's block.
- **Bug 750:** five came after a restore by volumes from backups made host by host, with no stray. In seed 45 a new write reads as an undone one. In 50, 72, 84 and 152 a block can't be read, and `check` passes.
- That judge was too strict about stranded logs (below), so a few of the failures with strays may be its own. Seeds 43, 45 and 97 aren't.

## Wrong guesses

- **That random work would find bug 750.** Its wrong block showed in none of the first 300 seeds, nor in about 190 more in which every disk was written after the restore.
  A holder's undone version wins only if it is higher than the new write's, and a visit made about five writes, fewer than the takeovers and attachments after a restore use up. Now half of the staggered backups have some 50 writes to every disk between two turns.
- **That every log is recovered at the restore.** On the new rules five of the first seeds seemed to bring undone data back. In the four that were traced, the disk's log had been stranded, with three of its five keepers on backups that don't have it.
  Two later folders then completed its *first* recovery, and it came back as of their time. Nothing of it had been read or written since, and the judge was changed to allow that. It was [bug 917](bugs/917-later-folders-complete-a-stranded-log.md), and the allowance went with its fix.
- **That wiping a stray is always enough.** While some data may have no copy left, an empty folder waits for `member remove`. The seed's operator now follows that advice.
- **That a delete always works beside a stray.** It is refused if the stray was the disk's last gateway, as for any silent node.

## What it doesn't do

No disk is reserved, and only one request is in flight at a time. A late host has no later epoch than the others (bug 703). A stray takes the place of the same host's files, and never moves to another host.

## On the new rules

At `f9292fb1`, seeds 0 to 73 pass. The sweep was stopped there, since the machine had more than twice as much work as cores, so this is far from the thousands that the other modes have had.
In a debug build eight seeds took 0.4 to 19 s of CPU each, and 6 s on average. The slow ones have stranded logs, whose takeovers are tried again several times a second for as long as the seed lasts.

At `3beaac37`, seeds 256 to 1,052 pass, with bug 917 still allowed. At `13140c2b`, which fixed that and took the allowance away, seeds 256 to 541 pass.
Seed 396 ran out of real time in that sweep, at idle priority, and passed by itself in 110 s of CPU.

At `6fad4a4a`, the 480 seeds from 100,000 to 100,479 pass, where the goal is 20,000. They took 47 minutes, three at a time at idle priority on a loaded machine. The sweep went on for 13 more with no failure, but how far wasn't recorded.
Seed 100,414 ran out of real time, and passed by itself in 67 s of CPU in a release build. It has 792 unreadable reads, whose retries probably take that time.

## With the narrower excuse, and more faults

About 420 different seeds were run, and the first 256 of them on several commits, for about 1,000 runs in all. The goal is 20,000, and a seed now takes 10 s of CPU on average in a debug build, and up to 69 s.
None gave a wrong block, or lost one that had been saved or read since. They found bugs [2276](bugs/2276-undone-disks-are-at-stake.md) and [2280](bugs/2280-unborn-disk-is-at-stake.md), and a second way to [2278](bugs/2278-keep-brings-back-an-undone-disk.md).

The first draft required a new snapshot to open if its disk had. But a snapshot waits for write-back, and that for any inode page which the backups lack, so a damaged disk's snapshots are excused too.

At `fcc7c894`, two of the 1,280 seeds from 200,000 on fail: bugs [2606](bugs/2606-a-stranded-log-stops-the-survey.md) and [2607](bugs/2607-check-passes-an-unreadable-clone.md). On 16 cores, 256 seeds take about 110 s.

| Commit | Seeds, first and last | Failures |
|---|---|---|
| `762f5619` | 201,280 to 201,684 | 201,610: bug 2607 |
| The same, with the fixes of bugs 2606, 2607 and 2800 | 0 to 255 | none |
| The same | 201,685 to 202,326 | 201,872: bug [2801](bugs/2801-three-later-folders-complete-a-stranded-log.md) |

So 2,327 of the 20,000 seeds from 200,000 on have been run, on three versions of the code.
