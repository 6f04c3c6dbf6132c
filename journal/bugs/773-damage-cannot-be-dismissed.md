# Bug 773: `dismiss-loss` can't make health `ok` if every copy is damaged

Status: open.

Known issue: if a block is damaged in every copy, as when a lost majority takes a large write, `cluster dismiss-loss` succeeds but health stays `degraded`, saying that damaged blocks are being replaced, and `recovery watch` doesn't end. Zero that object's 4 MiB, as the [runbook](docs/runbook.md) says.

## How it showed

With [bug 772](772-damaged-bytes-are-not-named.md). After `dismiss-loss`, the tester's `status` no longer named the disk, but said "3 copies have damaged blocks, which are being replaced". `recovery watch` hadn't ended after 45 s, and did within 4 s once the slot was zeroed.

## Cause

Health counts damaged copies, and the recovery that keeps trying to mend them, whether or not the loss has been dismissed (`status/problems.rs`).

## What was tried

Nothing was built. A holder reports only a count. To leave that out after a dismissal would also hide damage that can be mended, and health would be `ok` with two good copies. Holders would first have to prove, block by block, that no node has a good one.

## Cost

None.

## Tests

`the_loss_of_a_large_write_can_be_dismissed` is expected to fail.
