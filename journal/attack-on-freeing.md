# An attack on freeing, renames and two fixes

A model that wrote none of them attacked [the freeing of what no clone reads](space.md#freeing-what-no-clone-reads), [renames](renames.md), and the fixes of bugs [1180](bugs/1180-resume-covers-rot-in-a-last-frame.md) and [1380](bugs/1380-a-clone-that-only-late-hosts-know.md).
It found no wrong data, and no block that was freed while a committed state needed it.

## What was run

All but the socket's row ran in the simulator. Only the first row's schedule was kept as tests.

| Attempt | Runs | Outcome |
|---|--:|---|
| A clone's keepers go back to before a write that let its parent's block be freed | 15 | **[Bug 1420](bugs/1420-health-misses-a-freed-inherited-block.md):** health is ok with one copy or none. `check` names the object. |
| A snapshot's socket is detached by its disk's new name | 1 | **[Bug 1421](bugs/1421-snapshot-sockets-keep-the-old-name.md):** it goes on serving. |
| A busy disk loses power, with `--trust-drives` and one or two hosts away | 240 | **[Bug 1422](bugs/1422-a-torn-frame-stops-a-resume.md):** six waited. |
| Random families of 200 steps: misaligned writes and zeroings, snapshots, clones, rollbacks, flattens, renames and deletes. A pass is prompted after half the steps, amid kills, repairs and power cuts, with 1 to 3 gateway threads and as few as 8 pins | 40 | Every disk and snapshot read rightly from cold caches, `check` found nothing, and the cluster emptied at the end. Commands came one at a time. |
| Three disks pass four names round, and nine hosts of ten go back to backups | 16 | Each disk had one name, which led to its data. Three runs ended with a `recovered-` name, a path that has no test. |
| A former stand-in returns with a patch of an object that a pass has had time to free | 4 | Health was ok within 8 s. |

## What was only read

**A pass's memory wasn't bounded by `pins`.** `free_unread` gathered, for 8,192 slots at once, a pin for every deleted snapshot in which each slot changed. A thousand deleted snapshots with clones, of a disk that is written all over, make 8 million pins where a census stops at 131,072 (computed).
It could free nothing wrongly: the bound says how many objects are judged at once, and never cuts one object's pins short.
A pass now takes pages only until it has that many pins. It can go over by one page, which is 128 pins for each deleted snapshot. In `a_pass_with_room_for_few_pins_takes_few_pages_at_once_and_keeps_the_same_blocks` it holds an eighth of the pages, and gives the same proofs.

| What is assumed | Why it seems to hold |
|---|---|
| A clone that is being made is counted | Its hold comes before its log, and a hold with no checkpoint ends the pass. |
| A rollback in a clone's tail names nothing new | Its snapshot is undeleted in the checkpoint, or descends from an inode that is readable there. |
| A flattened clone's snapshots and their clones are counted | The hold stays while any snapshot inherits, deleted or not. |
| A clone of a snapshot that a branch has lost is counted | Before the branch is in a checkpoint, the older checkpoint names all that it can inherit. Afterwards `is_held` ends the pass. |
| A backup of a snapshot that is deleted meanwhile misses no change | A holder refuses to compare a freed block, so the diff lists it. A read of one is fenced, through a URL too. |
| A link can be made again after its removal | `Recent` looks only at what has happened since the mender looked. |
| 1180: the doubt outlasts a crash | The manifest has it before the frame is wiped, and until the keeper's own note is durable. |
| 1380: a shard's owner knows every clone | It confirms its log first, and lists the clones that are being made, or are deleted but held. |

One clone whose checkpoint can't be read ends its ancestors' passes, and each pass begins at the first page again. So a large family may seldom be finished. That costs only room, and became [bug 2494](bugs/2494-one-failed-call-ends-a-pass.md).
`flatten` ignores its ticket, so one that was held up can still run after a rename. It changes no byte that a guest reads.

No salvage was run against the freeing, and nothing was run against the fix of 1380.

## Tests that had been changed

Every change to an existing test, judge, swarm plan or simulated environment since 6488df60 was read. These were not plainly as strict:

| Change | Judgement |
|---|---|
| `misaligned::` failed on bytes sent, and lost its bound on time too. Its snapshot's run grew from 230 writes to 1,000 | Weaker, and mended. A run must take under 8 ms, and took at most 5.4 in 24 runs. The 230 are back. The bound on bytes was noise: the aligned writes that it compared with sent 297 to 501 KB. |
| Bug 612's expected failure took any error of a delete | Weaker, and mended. It takes only a delete that is stuck. |
| Bug 881's test became an expected failure | Weaker: it records a regression, which is the price of 1380's fix. Its schedule and assertions are kept, and a twin passes after a resume. |
| The simulator adds no delay between threads while it charges for CPU | Easier, but truer: a real thread takes all the jobs that have come, and the simulated one took one for each wait. The fix that came with it wasn't tried alone. |
| `eras::gaps` and six tests of `unmounted::` pass over set-ups that don't suit them | As many runs reach the same assertions. But they judge a set-up by a failed open, create or delete, in `gaps` and two of the six, so a rare fault there would be passed over too. |

Scripted tests nearly all have one gateway thread, where a node has up to eight. `scripts/test` runs only four seeds with writes in runs.
