# Bug 2546: each resize gives a waiting vhost-user request a new 25 s

Status: fixed.

## How it showed

An outside check of recorded requests grew a disk twice while a read's holders were paused. The read failed after 66 s.

## Cause

Growth closed the relay's link, and the request began again on the next.

## Fix

The node closes it only at a moment when no request with a time limit has run for a second, unless the disk's limits are why. So a guest with slow requests learns its size late.
Sending each request's age on the next link was only thought about. A relay can't tell how much of that was throttling, or a frozen node's, so sound requests would fail.

## Tests

`growth_does_not_begin_a_waiting_request_again` fails without the fix. The script that first showed the bug no longer does.
