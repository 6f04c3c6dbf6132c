# Bug 79: a bare-name write fails with no fault, during its last challenge

Status: fixed.

## How it showed

An NBD client on a lossy link had a write waiting for [evidence](../nbd-backlog.md) that it was still there, while `disk export` ran again and again at the same node. The write failed after 25 s, with the cluster healthy.

## Cause

Each client that has no lane, as an export or a vhost-user guest, overtakes every waiting write when it first uses the disk, and the write then needs a new challenge. There are only two. Other lanes give way during the last one, but such a newcomer didn't.

## Fix

It now does. While a connection is at its last challenge it calls `Volume::hold_other_clients`, and the gateway keeps a newcomer's first requests waiting until the write has started or failed. Refusing such clients altogether would have been less code, but
would have ended exporting a disk that is in use.

That hold and its tests have since gone, with the clients that it was for: [one URL has a disk at a time](../disk-urls.md), so an export is refused while an NBD client is connected.

## Cost

The first requests of an export or a vhost-user guest can wait for an NBD client's acknowledgment: a round trip, or under 25 s if that client goes silent between its two challenges.

## Tests

`a_write_succeeds_however_many_clients_without_a_lane_come_while_acknowledgments_are_late` for the NBD server, which fails without the fix, and `a_front_end_can_hold_back_a_client_that_it_does_not_order_itself` for the gateway. The original case's write now succeeds in 2 s.

## Attack

A review read the hold, and ran nothing. It ends with its client, and holds back only a newcomer's first requests.
