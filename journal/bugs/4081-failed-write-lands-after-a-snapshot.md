# Bug 4081: a write that has failed takes effect after a snapshot has shown it lost

Status: fixed.

## How it showed

In [an outside test](../outside-release.md), a mapped disk's gateway was starved of CPU, and writes failed. Two snapshots that were taken after two of those errors lacked both writes, and later ones had them. It then showed at the first try over both NBD and vhost-user:

1. Attach a disk at a gateway-only node, with `--outage fail`, and write `A` to block 0.
2. Cut that node off, and write `B` to block 0. That fails after 25 s.
3. Take a snapshot through another node. Its block 0 has `A`.
4. Mend the link, and write to some other block. The guest's block 0 now has `B`.

That breaks D12, if a snapshot's read counts as one that shows a write to be lost. Nothing in that promise says otherwise. D13 holds. With a migration's destination as the reader in step 3, the block stayed `A`.

## Cause

`DiskState::resume` appended again every change of the attachment that the new session lacked, whether or not anybody still waited for it. Only writes that were withheld for lack of room were given up, once none was awaited. Another node's takeover for a snapshot leaves the attachment in force.

## The first fix, in 0.4.0

`resume` left a lost record out, unless one of these held:

| The record | Why it stays |
|---|---|
| is an awaited write's | That write is about to be answered. |
| changes a block that an awaited write covers only in part | It may be the only record with that write's bytes for the block. |
| was ever committed | It may have been answered or read. The attachment remembers the highest such serial, since the next session may end before it has saved the record again. |

A write that has filled an edge, and has no record yet, fills it again if any record was left out meanwhile. That has a counter of its own, since the mark that an abandonment leaves would turn timeouts into `ENOSPC`.

The scripts are in `failed_writes.rs`. Six of them fail without the fix. A seventh guards the second row, and a unit test of the state guards the third. On real nodes, [an outside test](../outside-release.md#the-final-build) found that the steps above now leave `A`.

A wrong guess: the first scripts sent the later write 24 s into the cut. By then the writer had deposed itself, so that write had no record, and the expected failure passed. They now send it after 10 ms, and give the first write up after 1 s.

## What that left

An outside test of recorded requests, by a model, showed both listed remainders on real nodes, in 4 runs of 4 each, and a wider one.

| Case | Why |
|---|---|
| An awaited write has an edge in a block of the failed one. | The failed record was kept whole, and the awaited one had its bytes too. |
| It shares no block with it, but a second failed write links them. | That one's record was kept whole, with what it had been filled out from. The known issue had denied this case. |
| The keepers are full, and any other write is awaited. About 90 writes that had got `ENOSPC` landed. | Withheld records were all appended, unless nothing at all was awaited. |

Writing the model gave two more, which scripts then showed. A failed write was kept whole for the sake of one block that it had logged for the next. And an awaited write landed with the bytes that it had logged for a next one that had failed.

## The second fix

One function now makes every record that was never committed again, at the moment when it is appended (`gateway/src/state/remake.rs`). Records that were ever committed are appended as they were.

| The record is of | It becomes |
|---|---|
| an awaited write | the same, but an edge is filled out anew if a record that was left out or refilled had changed its block, or if it has bytes of a next write that has failed |
| a failed write that logged the first block of an awaited one | that block alone, filled out anew with the awaited write's bytes |
| any other failed write | nothing |

Filling a block out may need a read, and `resume` can't wait. So the records are then withheld, as they are on full drives, until the session's task has read the block. Serials stay as they were.

A write that has no record yet now keeps an edge only within the session that it was read in. That replaces two counters, and settles a lead: `resume` could withhold a trim that an edge had been filled out from, and change neither counter. That case was only read, and has no script of its own.

| Option | |
|---|---|
| Send each awaited write back through the order, as a new write | Only thought through. It would do away with withheld records, but a VM's connection judges by serials whether a write has landed, and these would change under it. |
| Read the blocks before the new session serves anything | Only thought through. A takeover would wait for holders, and full drives would still need the same code. |
| Drop withheld records as each write fails | Only thought through. It must remember, across sessions, which edges are stale. Judging at the append needs no state. |

**Cost.** None on a write's path: its bytes were held until its answer anyway. After a takeover, an unaligned write that had no record reads its edges again. If a write has failed beside an awaited unaligned one, the disk's writes wait for one read. If that block can't be read, they wait until the awaited write fails, which under `--outage wait` is never.

**Tests.** The model `failed_writes` has three writes, two takeovers and eight rules, and a counterexample without any one of them. Five scripts in `failed_writes.rs` and two in `full_vms.rs` failed before this fix.

## Attack

An outside test of the second fix, by a model, found no wrong data, but a regression in 2 runs of 6. After a cut of 26 s, a queue of misaligned writes went on failing for 4 s with the cluster back. Each write that expired during a read made the next one's first block needed, and only the blocks that had been needed at first were read.

Once one block is needed, the edges of all awaited writes are now read together. `a_run_whose_writes_fail_in_turn_goes_on_once_its_gateway_is_back` has that case. It was written with the change, and wasn't run without it.

On real nodes, none of the three scripts of the test of recorded requests shows the bug any longer.
