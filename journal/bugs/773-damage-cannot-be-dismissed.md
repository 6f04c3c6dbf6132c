# Bug 773: `dismiss-loss` can't make health `ok` if every copy is damaged

Status: fixed.

## How it showed

With [bug 772](772-damaged-bytes-are-not-named.md). After `dismiss-loss`, the tester's `status` no longer named the disk, but said "3 copies have damaged blocks, which are being replaced". `recovery watch` hadn't ended after 45 s, and did within 4 s once the slot was zeroed.

## Cause

Health counts damaged copies, and the recovery that keeps trying to mend them, whether or not the loss has been dismissed (`status/problems.rs`).

## Fix

To leave the count out after a dismissal would also hide damage that can be mended. So a holder that can't mend a copy asks every member that isn't out whether it has any of those blocks intact (`holder/recovery/lost_blocks.rs`).
If none has, the copy counts as a loss and not as work, until its damage changes. The holder reports that as it does a ruined copy, so three homes start a survey, even after an earlier dismissal.

Such a home could never confirm a surplus copy, which kept recovery going too. It is now shown block by block to need nothing of that copy.

## Cost

One call to every member for each such copy, again after each restart of its holder. Nothing is proved while a member is down.

## Tests

In `losses`: `the_loss_of_a_large_write_can_be_dismissed`, which was the expected failure, and `a_block_that_has_rotted_in_every_copy_is_named_and_can_be_dismissed`, which goes on to add hosts, and to rot another block.
