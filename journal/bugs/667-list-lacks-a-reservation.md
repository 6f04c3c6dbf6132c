# Bug 667: after `accept-loss`, `disk list` may lack a reservation that still holds

Status: fixed.

## How it showed

It is what the fix of [bug 664](664-lost-listing-of-a-reservation.md) leaves, and a developer showed it in the simulator. The disk's log still has the reservation, and its node still serves it.

## Cause

A disk's log tells the catalog of a change once. If a salvage of the shard loses that record, nothing repeated it until the disk's listing next changed.
The deletion of a stopped disk goes by the listing too, so such a reservation doesn't prevent it.

## Fix

A shard's salvage marks each of its entries, and a marked disk is a chore of the shard's owner (`Chore::Repeat`). That asks the disk's log for its listing, passes it on, and clears the mark. The marks are in the shard's state, so this depends on neither the survey nor a dismissal, and reaches disks that have no writer.

A disk's state now keeps the position of the last change to its listing, and the repeat carries that. So it is the very update that was lost, and can't outrank a later one. A lost resize or flatten is repeated by the same update.

A stopped disk's log can't be replayed, and the catalog has lost its only other record of the reservation. So the list shows the mark, as `unconfirmed`, and deleting a stopped disk that has it takes `--force`.
The chore stays, for a release that can replay the log.

## Cost

After a shard's salvage, each of its disks' logs is asked once, 16 at a time. One that is stopped or lost is asked in every round until the disk is deleted, and may add 3 s to that round, which delays the other chores.
Format: a field in a disk's state, one in a shard's entry, and a new record of the catalog. Neither version was raised again.

## Tests

`a_reservation_whose_listing_went_with_a_loss_is_listed_again` was the expected failure. It now also dismisses the loss, and detaches afterwards. `a_listing_is_asked_for_until_it_has_been_repeated_since_the_last_salvage` covers the marks.
`a_stopped_disk_whose_listing_may_be_lost_is_unconfirmed_and_needs_force` has the schedule of the last expected failure, which asked for the reservation itself to be listed. Nothing has it any more.

Bug 664's `a_stopped_disk_whose_listing_went_with_a_loss_keeps_its_path_until_it_is_deleted` needs a listing that stays lost. So its disk now stops before the loss is accepted, and not after recovery. Its assertions are the same.

## Attack

A tester killed two of seven real nodes, attached, detached, resized, flattened or deleted 112 disks, killed three more, restarted the two, and accepted the loss. Then `disk list` was compared with `disk show` for every disk.
Before the fix the list lagged for 13 and 12 disks in two runs, each time with five missing reservations. With it none lagged in five runs. In one the loss was dismissed at once, in one survivors were killed six times just after, and in one 80 later changes followed within seconds, all of which stood. No repeat brought back a deleted disk or an ended reservation. No disk was stopped.

The opposite fault, [bug 668](668-list-keeps-a-lost-change.md), is there before and after the fix. If the *disk's* log loses an attach or a resize that the catalog has kept, `disk list` goes on showing that reservation or the larger size. Two to four disks did in each run that made no later changes.
`disk detach --force` says that the disk isn't reserved, and the list stays as it is. The next real attach or resize mends it. The salvaged log sends no update, since its own listing hasn't changed, and a repeat is older than what the catalog has.

`a_stopped_disk_whose_listing_went_with_a_loss_keeps_its_path_until_it_is_deleted` is as strict as before. It still fails when bug 664's fix is taken out, and so does `a_node_recalls_a_path_whose_listing_went_with_a_loss`.
