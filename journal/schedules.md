# Schedules

## The problem

Nothing scheduled or expired snapshots, `prune` had one count and no ages, and no metric had a backup's age. Six of 0.2.0's bugs were prunes that destroyed good backups, one by a wrong clock. A schedule deletes every night, with nobody watching.

Where a table has options, only the last was built, unless it says otherwise.

## Where things are kept

| Schedules in | Against it |
|---|---|
| The runner's own file | Two runners could disagree on what to keep, and `schedule add` has no way in |
| The epoch | Every node writes it at every change |
| **The catalog's first shard** | A loss of that shard loses them. No message is sent while there are none |

The runner keeps nothing. A run's number, period and count of disks are in its snapshots' name and its manifests. They aren't labels, since the catalog indexes every label's value, and 40,000 disks with 30 each would fill that index.
Only the schedule's random id is a label, and only that says whose a snapshot is.

There is no lease between runners, since none can be had without a clock. They collide on a snapshot's name and a backup's. Each is late by a random part of an eighth of the period, so that the second mostly finds the run done.

## How old a run is

| Option | What a wrong clock does |
|---|---|
| The runner's time, less the run's | One jump forward expires everything |
| That, and seven followers | The seven days stay, and the weeks go |
| The newest of each of the last four weeks that have one, as restic counts | Each jump makes a week, and four of them flush the real ones |
| The least of the runner's clock, the nodes' clocks and a count of periods | Both kinds must be wrong before anything goes early, and the count is then left |

The count first went up whenever the period was later than the last run's. So a runner that was ahead added to it at each restart, and a clock that was set back missed a day.
It now goes up if the period is exactly the next, or the runner has known the present count for three quarters of a period by its monotonic clock. We thought of the second rule alone, which needs no wall clock. But a runner that is started for an hour each day would then never expire anything.

A run that is stamped in the future would stay until then, so such a stamp has no say.

## Which run is a week's

Marking it when it is taken leaves the week with none if its backup fails. So it is chosen at each expiry: the first whole run of the whole VM.

The seeded test found a hole in that, at its seed 23. A run went because an earlier one of its week was *still* there, and that one went a day later in favour of a still earlier one. Our first guess was the count, which had missed a day. Now only a run that is itself kept as a week's first can stand in for another.

## What two runners showed

By reading, before any run:

- The loser of a race goes on sending packs after the winner has given its increment up and freed it. It now deletes them. Its late index, with no record, looked like damage, and would have stopped that disk's expiry for ever.
- A runner that is killed between a manifest and its outcome left the name taken and the backup uncounted. The next now writes the outcome.

## Checks

`tests/schedules.rs` runs the policy for 300 days, with one or two runners, failing backups, and clocks that are wrong by up to 3,000 days or jump 40 times in a day. CI runs 150 seeds.

| Rule left out | Caught by |
|---|---|
| The nodes' clocks; the count | seed 0; seed 2 |
| Counting only whole VMs | seed 1 |
| A stand-in must be within a week by count and by the nodes' clocks | seed 0 |
| A stamp in the future has no say | seed 0 |
| The runner's clock; the followers | no seed of 60, so a directed test |

**With both kinds of clock wrong and two runners, the test asks only for 5 days of 7 and 24 of 28.** We tried asking for all, and seed 38 fails that. Promise E3 leaves that case out.

We also ran five nodes and two runners as processes, with days of 3 s and `7d,4w`, for about 40 days each time. Four VMs wrote a counter to two disks in turn. About every day a node or a runner was killed or frozen, or a clock was set wrong by up to 400 days. Every kept run of a whole VM was then restored, and compared with what was written.

| Wrong clocks | The code | Disks restored | Wrong, or not of one instant | Shortest life of a run, of 21 s |
|---|---|--:|--:|--:|
| Both kinds | Before the monotonic rule | 168 | 0 | 13.4 s, by polling |
| Both kinds | With it | 216 | 0 | 13.9 s, by polling |
| Runners' | With it | 218 | 0 | 18.5 s, by polling |
| Both kinds | With it | 208 | 0 | 17.8 s |
| None, in `s3s-fs`, for 20 days | With it | 76 | 0 | 20.5 s |
| Both kinds | With the margin too | 210 | 0 | 18.8 s |

The fourth is a period short, because a jump had begun one early. So a count that neither clock bears out now needs two periods more. The last is still most of a period short, which we didn't trace. A wrong clock that happens to agree with the count would do that.
The S3 server was too slow for such days, so more than half of the runs were missed, and that trial says little of expiry in S3.

Our first measure of a run's life polled the listings, which wait while a node is frozen. It gave 14 s where the runners' own logs give 18, and so can't say what the monotonic rule gained.

## Size

Three nodes and a runner shared two cores, with empty disks, two to a VM, and a schedule of snapshots. These are single runs of the tests' build.

| Disks | Period | Until the runner knew them all | Watched for | VMs taken | The runner's CPU | Its peak memory |
|--:|--:|--:|--:|--:|--:|--:|
| 4,000 | 2 min | 10 s | 138 s | all 2,000 | 6.4 s | 48 MiB |
| 40,000 | 1 h | 117 s | 216 s | 1,316, where an even spread gives 1,370 | 15 s | 101 MiB |

A runner that starts asks each disk for its owner and its last run before it takes any. Backups weren't tried at that size.

## Not done

- No time of day can be chosen: the window is the whole period.
- A node has no metric of schedules, so a schedule that no runner has ever taken up raises no alert.
- The unit has passed `systemd-analyze verify`, and hasn't been started under systemd.
