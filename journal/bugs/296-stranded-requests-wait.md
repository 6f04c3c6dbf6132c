# Bug 296: a stranded vhost-user guest's requests wait for ever

Status: fixed.

No guest is held. One that is restored over newer data gets errors at once, which is safe because [the relay](../relay.md) drained its rings before it left.
Tests: `a_guest_is_taken_to_boot_only_if_none_of_its_rings_has_been_used_and_is_answered_either_way`, `a_saved_guest_gets_only_errors_once_anybody_has_written_its_disk`.

The rest of this page describes the code before that, in which the node itself served vhost-user.

## How it showed

In a review of changed tests. `a_guest_is_taken_to_boot_only_if_none_of_its_rings_has_been_used` once expected errors for a guest that came with a used ring. Since [bug 23](23-migration-repeats-a-write.md)'s fix it expects no answer for 60 s.
That breaks [promise](../../docs/promise-list.md) S6, that no request waits over 30 s. [Bug 111](111-restart-strands-a-migration.md) lists the stranding, but only for a node's restart, and not against S6.

## Cause

Right data comes first, and both can't be kept. Take two guests that left while their node was away, each with two requests offered and one answered. In one the first was answered, and in the other the second.
Each guest has read its answer, and may have used that request's descriptors again. QEMU tells the destination only to carry on from the used index, and the in-flight records stay behind.
The used ring may be among the pages that are missing. So the node can't be sure which request waits, and an error for the wrong one is a second answer, which writes a status into memory that the guest has reused.

Nor would an answer reach anybody. The guest may lack pages, so it must not run ([bug 25](25-migration-forgets-reads.md)), and the same requests are still waiting at its source, where they are answered when it is resumed.

## What was tried

Serving such a ring was bug 23: a request ran twice. Errors take the same path through the ring. Failing only the requests that are offered after the arrival wasn't built, since a guest that is held offers none.

## Cost

The wait itself.

## Tests

`a_guest_that_arrives_without_a_hand_over_has_its_requests_answered_in_time` has the old expectation, and is expected to fail.
A guest that has lost writes, and does have a hand-over, still gets its errors at once: `a_loss_follows_a_guest_that_is_saved_even_into_a_new_reservation`.
