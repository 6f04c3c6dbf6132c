# Do the new faults find the old bugs?

CI passed on `6fbfada` with 86 bugs in it, so the audit and the simulator were given the faults that those bugs needed. This is what they find by themselves.
The scenarios were written by somebody who had read the list of bugs, so they show that the checks can now see such bugs, and not that they would have thought of them.

## The audit

The new [scenarios](../docs/internals/audit.md#scenarios-that-are-run-by-name) were run against the binary of `6fbfada` itself, with `--duration 10 --rate 400`, on a machine with two to seven times as much work as cores.

| Scenario | Trials that showed a bug | What it saw | Bug |
|---|--:|---|---|
| `old-voter` | 1 of 1 | The cluster forked: 10,126 breaches of `Saved`, and disks that read as others. | 2 |
| `returners` | 1 of 1 | The replaced folder served on under its old name. | 3 |
| `accept-loss` | 3 of 4 | With only two hosts lost, logs were salvaged past a keeper that was restarting. That ended reservations, and a reserved disk was then deleted. | 14 |
| `slow-syncs` | 1 of 1 | Nine shards of the catalog stayed without an owner. | 48 |
| `slow-repair` | 1 of 1 | Recovery didn't end after `recovery limit 20` and `recovery resume`. | 58 |
| `sick-drives`, `long-ago`, `resizing` | 0 of 4 each | Nothing. They were aimed at bugs 1, 5 and 7, and miss them. | |
| `failing-syncs` | 0 of 1 | Nothing. Bug 9 needs a page cache that drops what it failed to write, which `kelpie-powerfs` doesn't do. | |

The bugs were told by their signs, in the reports and the nodes' logs. Three trials also broke `Saved` for writes under a bare name just before their gateway was killed. Those aren't counted, since `6fbfada` cached such writes on purpose. Two of the disks were `writeback`, and the third, a clone, wasn't traced.

On `9bc4f76`, 44 of 45 trials passed, five of each scenario. The one that failed was the audit's own mistake. Its `check` took 20 s, new weights were agreed just after health had been `ok`,
and it blamed a copy that was on its way. Now an object must still lack a copy when health is next `ok`. With that rule, each scenario passed once more, a few commits later.

None is in CI. None has had the eight seeds that we ask of a new scenario, and a check beside running guests has accused wrongly once.

## The simulator

The commits that added `--fill` and `--chores` (`e473265`, `1e0c6a3` and `59064bf`) were applied to `6fbfada`, in `crates/testing/sim/src` alone. So the nodes were exactly those of `6fbfada`.

| Seeds | Failed | How | Bug |
|---|--:|---|---|
| 0..1500 | 0 | | |
| 0..1500, `--chores` | 27 | No service while one drive took 0.55 or 1.1 s for each operation. | 48 |
| | 5 | A former node's folder was started, and ran on. In seed 768 it took its name back, and its successor was refused. | 3 |
| | 1 | Seed 1347: health was ok with two copies of an object. | Not traced; 6 and 7 look so. |
| 0..1000, `--fill` | 2 | A disk couldn't be read and deleted while drives were full. | Not traced; 44 to 47 look so. |
| | 2 | Writes stayed held up after there was room. | Not traced. |

We also tried undoing one rule of a fix at a time in `9bc4f76`, for bugs 1, 3, 5, 7, 48 and 58. Each then passed 150 seeds with `--chores`. That says little, since the seeds were few, and most of those fixes have several rules.
But it does show that only the fixes' own tests guard those rules well.

### What the swarm has

For each core, `scripts/test` runs 168 seeds, then 8 with `--chores` and 8 with `--fill`. So CI has all of these.

| Fault | |
|---|---|
| Three and four hosts that grow and shrink | With `--chores`. Other seeds only join and drain. |
| Backups from long ago | With `--chores`. |
| Removed and replaced nodes that return | With `--chores`, as folders that are started again. None is removed while it is paused. |
| A drive that stalls or opens late in a drain or repair | With `--chores`. Other seeds freeze drives at any time. |
| A drive that fills in a drain or repair | With `--fill`. Other seeds fill drives only until their episode ends. |
| Syncs that fail or take seconds | With `--chores`. |
| Slow recovery | With `--chores`: paused, or 128 KiB or 1 MiB a second. No rate is low enough for bug 58. |
| Interrupted `accept-loss` | Not in the swarm, whose judge allows for only two losses. The simulator's `salvage::random_schedules` has it, with a judge of its own. |

**Three good copies at each `ok`** is checked at every `ok` that the nemesis waits for (`nemesis/copies.rs`). Where a check would delay a fault, or couldn't reach some disk, `kelpie-sim` runs the seed again as far as that `ok`, and checks there.
Rot excuses only copies on the nodes that have it. The check gives a copy that is on its way 3 s to arrive, so a briefer lapse shows only if a loss strikes in it.
`kelpie check` skips that wait if it has also found damage. So in seed 2710 the first version blamed a home that new weights had chosen 0.3 s after the `ok`. Where the damage is excused, the swarm now waits those 3 s itself.

With holders made to ignore store versions, which undoes a rule of [bug 6](bugs/06-stale-answer-in-write-back.md)'s fix, seed 10 passed its whole run, and failed only when it was run again for a check.

## Power cuts on one machine

[`scripts/power-cuts`](../docs/internals/audit.md#power-cuts-on-one-machine) passed all five trials on `9bc4f76`, with 59 cuts, and again a few commits later, with 92. A debug build of `9bc4f76` with the sabotage switches gave:

| `KELPIE_SABOTAGE` | Trial | Verdict |
|---|---|---|
| not set | `uring`, `staging` | passed |
| `SkipLogSync` | `uring` | After the first cut, no shard of the catalog had a log. |
| `SkipStoreSync` | `uring` | A read failed. |
| `SkipOneStoreSync(Overwrites)` | `threads` | Health was ok, and `kelpie check` found a damaged copy. |
| `SkipOneStoreSync(StagedCommit)` | `staging` | The saved write was lost, and health said so. |
