# Where CI's time goes

CI took 26 to 37 minutes on 32 cores, and the aim is 15 with the same tests and seeds.

## The limit

24 plain seeds of fa0616ac took 117 s of CPU, or 4.9 s each. So CI's 5,888 take 15 minutes of all 32 cores, before anything is built. No order of the stages can meet the aim, and the simulator itself must get two or three times quicker.

Its profile is flat. Over 16 seeds, the allocator had 11%, placement and fitting weights 12%, and copying 5%. Nothing else had over 3%. Caching the balancer's shares, link-time optimisation and fewer allocations are untried.

A second profile, of 30 seeds with call graphs, gave 26% to the replays that check copies at an earlier `ok`, and 16% to the balancer's counting of shares. Forking at each `ok` would save the first, but the replay is also what shows every seed to be deterministic. Neither was changed: by arithmetic, both together would still leave over 8 minutes of seeds.

Grouping the crates changed nothing: seeds 0 to 1999 printed the same summaries, traces included, at 24cffff3 and 3beaac37.

## What was changed

| Change | Why |
|---|---|
| The seeds run at idle priority, beside the other stages | The audit and the tests with real processes mostly wait. The audit's 43 trials took 386 s beside the seeds. |
| A seed's limit of 120 s leaves out the time in which it had no core | Otherwise that priority would fail it. On a quiet machine the limit is the same. |
| The device and dashboard tests use the workspace's build | They had other features, and so a build of their own. |
| The longest tests start first | The models and the guests take up to 135 s each. |
| Each test has its own network, processes, `/run` and `/dev/shm` | A test once read a cluster that had been left on the machine. It costs 26 ms. |

At 20f80093 the whole took 1,793 s, with its dependencies built already and other builds beside it. The workspace took 972 s, the audit 230, and the seeds ended last. No gain has been measured by itself, nor the whole from a fresh clone.

## A second attempt

At 6fad4a4a CI took about 2,500 s, and the seeds ended last. The profile of 24 seeds was still flat: mimalloc 11%, the kernel 7% (mostly clearing pages), copying and comparing 6%, placement and balance 6%, B-trees 5%, and the executor 4%.

| Change | Result | Kept |
|---|---|---|
| The plain seeds run beside the four other batches | Those took 464 s in turn, and each ended with a few long seeds: `--runs --seed 120` alone takes 149 s of CPU on a busy machine, and its whole batch took 125 s in CI. The gain is not measured. | yes |
| mimalloc for the simulator's tests | In one run of CI each, they took 3,958 s between them against 6,063, and all the tests 729 s against 902. Other changes and 20 more tests came between the two runs. | yes |
| A last-in-first-out cache of free blocks before mimalloc, since 8% of all time is one cache miss on its free list | 43.3 s against 43.5 | no |
| `MIMALLOC_PURGE_DELAY=-1` | 42.2 s against 43.5, in one run | no |
| Thin link-time optimisation with one codegen unit | On a busy machine, its build at idle priority had not ended after 30 minutes | no |

The times are of seeds 0 to 11, with each seed's variants sharing one core. Without that, differences of 10% were noise.

In both runs of CI, `cargo test --doc` spent 110 s building the workspace's libraries again. The cause is not known.

## A third attempt

At c533d1cd a fresh clone took 2,037 s, and 2,716 s in another run. The aim is now 20 minutes, which is 38,400 core-seconds. All figures here are CPU time on a machine with twice as many running threads as cores, as CI has.

### Why a seed costs 17 times what it did

Seeds 0 to 23 were run at d5b7f207, where 0.28 s was written down, and at c533d1cd. An event is a task, a timer or an operation of a drive.

| For each seed | d5b7f207 | c533d1cd | Factor |
|---|--:|--:|--:|
| Virtual seconds | 107 | 106 | 1 |
| Requests and commands | 1,870 | 3,600 | 1.9 |
| Events | 223,000 | 734,000 | 3.3 |
| CPU for each event | 2.0 µs | 2.7 µs | 1.35 |
| The first run | 0.44 s | 1.96 s | 4.4 |
| With its replays | 0.44 s | 3.6 s | 8.2 |

So the factor is 8, and the rest of the 17 came from comparing figures of different machines and loads. No one function got slow. A seed has twice the work, nearly twice the events for each piece of it, and replays. Which parts of a node added the events wasn't counted. While traces are kept, only the last two factors can fall.

### Seeds

Seeds 0 to 15, with each seed's variants sharing one core. Every variant gave the same traces, and the summaries are those of c533d1cd.

| Change | Before | After | Gain by itself | Kept |
|---|--:|--:|--:|---|
| One replay, which forks at each unchecked `ok` but the last | 50.0 s | 44.8 s | 10% | yes |
| The balancer remembers its last shares | 50.0 s | 48.1 s | 4% | yes |
| `MIMALLOC_PURGE_DELAY=-1`, on top of both | 42.9 s | 41.8 s | 3% | yes |
| A fake file keeps the sum of its space, and a read isn't zeroed first | 48.1 s | 46.9 s | 3% | yes |
| Thin link-time optimisation with one codegen unit | 48.1 s | 42.0 s | 13% | no |
| No replay at all, as a bound on what forking in the first run could gain | 42.9 s | 30.7 s | 29% | no |

The last three rows were timed on a busier machine or with other changes in place, so compare only within a row. Each is one run.

- **The balancer's** is the only change to shipping code. Shares are a function of the nodes' names, weights, hosts and racks, and of who is out, and it counts again if any of those differs. It still yields as often, so no schedule changes. I expected 13%, which was all of placement. But a restart forgets the shares, and one fit counts up to 24 new ones.
- **Link-time optimisation** needs a profile of its own, since the audit must have the build that ships. That build took 1,190 core-seconds, and 11 minutes at idle priority, mostly on two threads. By arithmetic it would gain about a minute, if seeds that start so late left no core idle.
- **Forking in the first run** would keep every check of copies. It would lose the check that a seed runs the same way twice, which 70% of seeds make as far as their last unchecked `ok`.
- **Profile-guided optimisation** wasn't tried: Rust's default installation has no `llvm-profdata`.
- **The allocator** still has 9%, and over half of that is the one instruction after the load from its free list. The second attempt's cache didn't help, so nothing more was tried. Checksums and hashing have about 1%.

A plain seed now takes 2.9 s under that load, which **misses the aim of 2 s**. The other kinds take 3.4 to 7.5 s, most of them by only two or three seeds. So the sweep's 6,528 take about 22,000 core-seconds, where the same seeds took about 27,000. The largest of five heavy seeds had 480 MB.

### Builds and stages

| Change | Gain |
|---|---|
| `debug = false` for macros and build scripts | It ends the second build of the tests (323 s) and that of the doc tests (110 s). Cargo gives `proc-macro2` debug information only if a chosen target links it too, and some tests do. So `--test sim` and `--doc` changed it, and all that uses a macro. Cargo's unit graph shows five crates that differ before, and none after. |
| CI builds no line tables | Not measured |
| The release build has only the three programs that are run, and the simulator comes first | Not measured |
| The tests, the release and the fuzzers are built from the start, and the S3 server beside them | The fuzzers' build no longer comes after the audit. Not measured |
| Scripts and models run at idle priority, beside the seeds | They held the 16 slots of the tests that go by real time, for some 4,000 s between them. Not measured |
| All kinds of seed share one queue, with the longest kinds first | Not measured |

The tests that go by real time still run 16 at once, with the devices, the audit and the fuzzers before or after them and never beside them. The fuzzers keep their priority, since an input has 120 s of real time. Clippy shares the tests' folder, where OpenSSL and the macros are built already, and comes last in its lane because it holds cargo's lock.

The fuzzers' build takes 2,250 core-seconds, and about 1,400 at `opt-level = 1`. That was tried and taken back: three fuzzers then took 57 to 228 s for their runs in place of 25, with nothing left to run beside them.

A sixteenth of the scripts took 187 s, with a profile as flat as a seed's. A higher `opt-level` for them was only thought about: it would lengthen the build that everything waits for.

A second run skips no seeds. That would save only a repeat of the same binary, for one more thing that must be right.

### Inputs that the source fixes

The number of seeds went by the cores, and fuzzers and property tests drew their own. Now the sweep is a table in `kinds.rs`, and the others are seeded by a hash of the Rust source. So on two cores CI runs the same tests, for many hours.

- Each fuzzer gets about a quarter more runs than it made in the old 20 s, and no corpus but the committed seeds.
- A seed and a number of runs weren't enough: 11 of 13 fuzzers ended with other coverage the second time. Turning off address randomisation mended three. With `-use_cmp=0`, which stops libFuzzer from copying compared values into inputs, nine repeat, in short runs. For six that were compared, the code reached was within 2% either way. Hunts keep it on.
- **`api`, `commands`, `peer_messages` and `vhost_setup` still don't repeat,** so their pass predicts CI's only roughly. Their coverage differs from run to run, and that steers the later inputs. TLS, threads and the order in which tokio wakes receivers are guesses at the cause.
- `PROPTEST_RNG_SEED` overrides even a seed that a test fixes. NBD's schedules have one, so they now use the runner directly, and keep it.
- The audit and the tests of real processes still depend on timing.

### The whole

We had estimated 46,000 core-seconds. One run of 62b5b63c, in a fresh clone on 32 cores, passed in **1,541 s, which misses the aim of 20 minutes.** At c533d1cd two runs took 2,037 and 2,716 s, with 128 fewer seeds.
The test packages were installed already. For three of its last five minutes, an audit and seven small clusters ran beside it, so it would have been somewhat quicker alone.

| Stage | Began, s | Took, s | CPU, s |
|---|--:|--:|--:|
| The tests' build | 0 | 291 | 3,813 |
| `simulator`: its build, and 6,528 seeds | 0 | 1,541 | 21,961 |
| `devices`: 9 tests | 291 | 41 | 100 |
| `scripted`: 1,312 tests, and 226 with threads | 291 | 837 | 6,466 |
| `workspace`: 1,610 tests | 332 | 527 | 4,528 |
| `audit`: 44 trials | 859 | 196 | 4,095 |
| `fuzz` | 1,055 | 47 | 314 |
| `lint` | 1,128 | 112 | 504 |
| Builds ahead, and tools | | | 5,291 |
| In all | | 1,541 | 47,072 |

The cores were 95% busy, so no order of stages can help further. Twenty minutes takes 10,000 fewer core-seconds, and the seeds are nearly half of all. The two savings above that were left out, no replay and link-time optimisation, would by arithmetic give about 8,000.

### With groups, schedules and gateway-only nodes

One run of 3c280539 passed in **1,545 s and 46,392 core-seconds, with its dependencies already built.** So it still misses the 20 minutes, and a fresh clone takes longer. For five of its last minutes, eighteen small clusters ran beside it, six at a time.

| Stage | Took, s | CPU, s |
|---|--:|--:|
| The tests' build | 265 | 2,711 |
| `simulator`: its build, and 6,816 seeds | 1,545 | 22,898 |
| `scripted`: 1,445 tests, and those with threads | 999 | 7,060 |
| `workspace`: 1,740 tests | 579 | 5,396 |
| `audit`: 45 trials | 199 | 3,959 |
| `devices`, `fuzz` and `lint` | 170 | 687 |

Two earlier runs, beside builds at loads of 200 to 380, were stopped. In the first, two tests with a cluster inside a guest timed out. In the second, [the audit's repairs fell behind](bugs/3700-repair-falls-behind-among-slow-hosts.md).

## On 8 cores

CI went from 32 cores to 8, with the same 90 minutes. The 47,000 core-seconds above would take 98.

| Option | |
|---|---|
| **A tenth of each kind of seed in CI, and all in `scripts/test large`** | Chosen. It saves 20,000 core-seconds. But a change that breaks one of the other seeds now passes CI, so a release must pass `large` too |
| Moving out the audit, the guests or the scripts | Only thought about. They fit, and each catches what nothing else does |
| More timed tests at once | Not tried. They use half a core each, so it would shorten the longest lane, at a risk to their limits |

One run of `8ce18505`, with its dependencies mostly built, took **3,473 s and 24,221 core-seconds.** A fresh clone's first build took 183 s longer, and it has the release's and the fuzzers' dependencies to build too.

| Stage | Began, s | Took, s | CPU, s |
|---|--:|--:|--:|
| The tests' build | 0 | 392 | 2,479 |
| `simulator`: its build, and a tenth of the seeds | 0 | 2,056 | 2,213 |
| `devices` | 392 | 69 | 159 |
| `scripted` | 394 | 2,099 | 6,293 |
| `workspace`: 1,756 tests, four at once | 461 | 2,174 | 4,577 |
| `audit`: 45 trials, three at once | 2,635 | 668 | 3,259 |
| `fuzz`, with a second build | 3,303 | 170 | 1,101 |

**That run failed,** on two lints, three tests and one trial. The tests were [one that bug 3890's fix outdated](changed-tests-0.4.0.md#after-the-fix-of-bug-3890), and two of the formats, which caught [a changed layout](bugs/1727-stale-guest-is-served.md). The trial was the audit's own mistake. Each change had been tried only with the tests nearest to it.
After the mends we ran again only the lints, the fuzzers, three trials, and 1,445 of the workspace's 1,756 tests. Those passed, but **no whole run has passed on 8 cores.** All 6,816 seeds passed at `70c8f061` on 32 cores, by `kelpie-sim --sweep`, and the simulator's code hasn't changed since.

An earlier run, beside seven builds, was stopped. Three of its tests with guests failed at loads of 70 to 200, and passed in the later one.
**Wrong guess: that `nice` would protect it.** With `sched_autogroup_enabled`, each session gets an equal share, whatever its priority. So the idle stages yield only to work in their own session. A cgroup with a high weight did protect it.

## An attempt at 40 minutes on 8 cores

The aim was 40 minutes with no test dropped, which takes about 5,000 fewer core-seconds. **It was missed.** Two changes were tried in one run, beside other work, and that run was stopped after `workspace` and the first part of `scripted`.

| Change | Before | After | Kept |
|---|---|---|---|
| The simulated core at `opt-level = 2`, without debug assertions (0869e1c6): the tests' build | 2,479 s of CPU | 4,156 s | no |
| … the scripts | 6,293 s, with those that run again on threads | 6,366 s without them, and with some 55 more scripts | |
| Eight timed tests at once, with guests and loaded clusters counting twice: `workspace` | 2,174 s | 1,632 s, on cores that were shared | yes |

- **Wrong guess: that a flat profile of small functions meant that inlining would pay.** Four groups of scripts were then run side by side in both builds. They took 3.2, 0.45, 4.9 and 3.9 s of CPU, against 3.2, 0.48, 5.6 and 4.6 s at `opt-level = 1`. A tenth of the scripts' time is less than the build lost. In a sample of twelve scripts, checksums, copying, comparing, the allocator and the kernel's clearing of pages had over a quarter, and no compiler flag touches those.
- **More at once shortens the longest lane, and not the CPU,** so the whole can't fall below about 50 minutes. One test failed in that run because its node [couldn't start a thread](flaky-tests.md).

A later run, with the usual profile, built the tests in 436 s, and `workspace` took 1,727 s. It was stopped too, so **no whole run has been timed with eight at once.**

What was seen, and not tried:

- Thirty of the 1,505 scripts and models took 56% of their time on the clock. The longest are the 600-host power cut, three that run seeds, and the models of the log and of epochs. Some of those repeat what the stage `simulator` does in a quicker build.
- `[profile.dev.package."*"]` also optimises macros and build scripts, which took about a quarter of the dependencies' build.
- The workspace is compiled four times: for the tests, the release, the fuzzers and clippy.
