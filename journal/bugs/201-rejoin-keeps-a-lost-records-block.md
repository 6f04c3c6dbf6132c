# Bug 201: which blocks a rejoin brings back depends on the order of the hosts

Status: fixed.

## How it showed

In a review of [bug 145](145-rejoin-drops-a-copy-before-it-is-used.md)'s fix. It is [bug 200](200-rejoin-discards-what-another-host-has.md)'s case, except that the survivors have no copy of the object at all.

## Cause

The first host to rejoin finds no other copy, and keeps its own as it is, with the lost record's block. That has replaced the one that the disk names, which reads as *gone*.
The host that has that block then sees a whole, undamaged copy, and drops its own. A merge couldn't take it anyway, since the later block replaces it.

## Fix

That of bug 200, which also says what a read may return. The first host still keeps its copy as it is, since a clone of a lost snapshot may need the lost record's block. The host that has the older block intact has that block's floor raised, and puts its own beneath.

Hosts that rejoined together each kept their own, and recovery then merged the lost record's block over the intact one. Now a copy that has been screened and kept counts for the others, even while its node is still rejoining.

## Cost

As for bug 200. When hosts rejoin together, such an object has one copy instead of theirs until recovery has made more, as it always had when they came in turn.

## Tests

In `salvage::rejoining`, `a_block_of_an_object_with_no_other_copy_returns_if_the_host_that_has_it_intact_rejoins_last` and `..._returns_if_all_its_hosts_rejoin_together` failed without the fix. `..._rejoins_first` is the control.
`an_overwritten_block_of_an_object_with_no_other_copy_does_not_come_back` is bug 251's case here.

## Attack

A review ran the schedules of bug 200's attack, and a clone of a lost snapshot in each order. That is [bug 390](390-rejoin-drops-a-clones-blocks.md).
