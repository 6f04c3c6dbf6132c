# Bug 1731: one bad sector under a keeper's files halted the node

Status: fixed.

## How it showed

An outside test of suspected bugs made one page unreadable, and had a guest write until the cleaner came to it.

## Cause

The cleaner halts after 30 s of failed reads. The keeper could mend the page from other keepers, but looked only every ten minutes.

## Fix

The drive's watch, which looks every 4 s, starts that mending when the cleaner is stuck, even if scrubbing is paused. A node still halts if the damage isn't mended in the 30 s, as when no other keeper answers. Each bad page takes over a second to prove, so a few dozen in one file can do that too.

## Tests

`a_bad_sector_that_the_cleaner_meets_first_is_mended_from_the_other_keepers`, which failed before. The script that first showed it no longer does.
