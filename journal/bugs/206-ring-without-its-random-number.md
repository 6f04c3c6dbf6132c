# Bug 206: a vhost-user guest runs with stale pages, or is stranded, depending on what its ring holds

Status: fixed.

## How it showed

In a review of the fixes for [bug 25](25-migration-forgets-reads.md) and [bug 113](113-snapshot-blocks-migration.md), with a guest whose oldest answer had a head that it hadn't used since. That is usual after a burst of requests.
A copy that had left while its node was away, and lacked pages, fitted a later hand-over and was served. A guest with a snapshot got no hand-over at all, so it couldn't be migrated or restored, with no fault.

## Cause

The random number that tells one stop of a ring from another goes in the oldest entry, if the guest has read that. The node took that as known only if that very entry's head came again, and otherwise went without.

## Fix

The guest reads in order, so any head that comes twice shows that it has read the oldest entry (`vhost/ring.rs`). If none does, 16 bits of the number go in `avail_event`, which is the device's to write,
and which the hand-over now covers. The node sets that field again as soon as it serves the ring, so every ring now gets a number as it stops, as well as when it starts.

## Cost

None. If every entry of every ring has a different head, and there is only one ring, two stops are confused once in 65,536 times.

## Tests

`a_guest_that_left_while_its_node_was_away_does_not_fit_a_later_hand_over` tries three rings, and fails without the fix. A snapshot's guest is [no longer handed over](113-snapshot-blocks-migration.md) at all.

## Attack

A tester ran real guests with the default ring, a ring of 4 entries, and one of 8 without event indexes, after bursts of 24 readers. Each was saved live while its node was away, then went on without any request, and was saved again in order.
The first copy was always stranded, and the second was restored and read right. No request hung in 36 pauses and 9 restarts of the node under load. Which field had the random number wasn't inspected.
