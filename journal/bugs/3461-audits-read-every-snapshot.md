# Bug 3461: an idle disk with 1,000 snapshots keeps its holders busy for ever

Status: fixed.

## How it showed

One idle disk of 100 GiB with 1,000 snapshots took 5.5 cores on 48 nodes, each of which made 830 reads a second.

## Cause

Audits were paced by copies. But judging a copy reads its inode page in each snapshot that changed it, every holder does so for itself, and each round began again 20 s after the last.

## Fix

- **An audit pays for what it reads.** A fetched page costs as much as five copies, and 256 cached ones as one. A judgement takes up no further page after 64 fetches, so the cost is paid in pieces, and a slow one no longer runs into its 5 s and starts again.
- **A batch that was clean is skipped** while its copies' coverage and the disk's checkpoint have the same hashes. Verdicts that depend on anything else, such as clones' checkpoints or lost writes, aren't kept. All are forgotten once a day, and after an absence. A wrong skip can only put freeing off.

On 24 nodes, just after the last snapshot, each made 14 reads a second, and used 1.9 ms a second of CPU more than with no snapshots. That is 4% of a core in all, in one run, and shows the first change by itself, since no batch had been found clean yet.
By arithmetic that pass lasts about 20 minutes. After it, a node reads one checkpoint in each round. That saving was counted in the simulator, and not timed on real nodes.

Having one node judge for all the holders was only thought about. It would save more on a disk that keeps changing, but a holder would then delete on another's word.

## Tests

`audits_skip_a_disk_until_it_changes`. The charge for reads has no test of its own.
