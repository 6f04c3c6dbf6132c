# Bug 772: `check` doesn't say which bytes are gone if every copy is damaged

Status: fixed.

## How it showed

A tester followed the runbook's "A lost majority" under load. A saved write of 256K had lost its three holders. After `accept-loss`, `check` said only that each home "has damaged blocks". With the write already written back, it named the bytes. No wrong data was read.

## Cause

The salvage writes the staged write back as damaged. `check` works out lost blocks only for objects that are absent or behind (`node/check.rs`), and a holder doesn't answer `Missed` for a damaged copy. By reading, rot in all three copies of a block does the same.

## Fix

The operator overwrites what is named, so a list that is wrong is worse than none. A holder therefore counts a damaged block as missed only once it has [proved that no node has it](773-damage-cannot-be-dismissed.md), and until then gives no answer.
If any node that is up gives none, the finding says that the bytes can't be told yet. A plain check leaves rot unmarked, so that takes `check --repair`.

The blocks that a lost record has replaced in every copy weren't named either, and now are. They are looked up twice, since a guest's write may rightly free one in between.

## Tests

In `losses`: `a_check_names_the_bytes_of_a_large_write_that_was_lost`, which was the expected failure; `a_block_that_has_rotted_in_every_copy_is_named_and_can_be_dismissed`, which had only been read;
`blocks_that_have_rotted_in_different_copies_are_not_named_as_lost`; and the two `a_block_that_a_lost_write_replaced..._is_an_error_and_counts_as_lost`.
