# Bug 2643: an arrival's sockets pass a customer's share, and outlast its token

Status: fixed.

## How it showed

While its own VM migrated, an outside test's token asked a third node for that VM's snapshot at 1,024 paths. It got them all, and revoking it closed none.

## Cause

Only `disk attach` counted a snapshot's socket and noted its token. An arrival opened its sockets by another way.

## Fix

Both are done where the socket is opened, and the count comes after the last wait. An arrival's reservations are counted too.

## Tests

`sockets_that_an_arrival_opens_count_towards_a_customers_share_and_end_with_its_token` fails without the fix. The script that first showed the bug no longer does.
