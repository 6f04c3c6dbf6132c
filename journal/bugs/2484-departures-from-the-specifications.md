# Bug 2484: four replies depart from NBD or vhost-user

Status: open.

Harm: error.

Known issue: **Guests' requests.** Kelpie departs from the specifications. NBD's write-zeroes with `NO_HOLE` leaves a hole, so later writes there can still get `ENOSPC`. A stopping node sends no `ESHUTDOWN`, and vhost-user has no polling mode. Don't rely on preallocation to reserve space.

## How it showed

[A comparison of the documents](../documents-and-promises.md). S9 has no exception for [the four departures](../../docs/internals/front-ends.md#where-kelpie-departs-from-the-specifications).

## Why they stay

| Departure | Reason |
|---|---|
| `NO_HOLE` leaves a hole, and an overwrite can get `ENOSPC` | Every write needs room in a log first, so stored zeros would guarantee nothing. They would only fill thin disks. |
| A stopping node sends no `ESHUTDOWN` | An error would reach the guest, where an unanswered request is sent again. R6 needs that. |
| A kick without a descriptor | Polling would take a core for each guest. It wasn't built. |

## Tests

`requests::zeros_that_are_to_leave_no_hole_are_allocated` is expected to fail.
