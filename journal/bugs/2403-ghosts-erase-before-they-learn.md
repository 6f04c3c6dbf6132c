# Bug 2403: ghosts erase the real cluster's data before they get its epoch

Status: fixed.

## How it showed

In an outside test of [bug 2236](2236-ghosts-log-replaces-the-real-one.md)'s fix. Ghosts with running guests and no era met the real hosts, and the real side was kept. One disk read zeros and old blocks, in 2 runs of 15.

## Cause

That fix has ghosts hold back by their own epoch, which shows them nothing until they have fetched the real one. Meanwhile their invitations and pointers erased real keepers, and their checkpoints and frees could remove real blocks. Which of those struck in the outside test wasn't proven.

## Fix

The receiver decides. A node notes the epoch in which it saw that health had been `ok` without some node. It refuses an invitation, a pointer, a dismissal or a free from an earlier epoch, and takes no checkpoint or answer of the catalog from one (`peers/ghosts.rs`).

A node that is only behind gets the epoch and tries again. A free that is refused is left to the collector. A node of 0.2.0 has no such guard, and no model has it.

Guarding each handler by the roster that it is sent was only thought through: an invitation and a free carry none.

## Tests

`rivals::eraless::ghosts_that_are_yet_to_get_the_real_epoch_erase_nothing` holds the epoch up for 45 s, and can't read the saved blocks with the rule taken out.
