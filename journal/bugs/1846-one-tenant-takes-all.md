# Bug 1846: one tenant takes all of a node's connections, transfers or URLs, and revoking it frees none

Status: fixed.

## How it showed

An outside test of the API took a node's 4,096 NBD connections, 32 transfers and 65,536 URLs with one token. A reserved VM then couldn't connect.

## Cause

Each had a bound for the node, and none for a caller.

## Fix

All three, and the API's calls, are counted by one type, `Shares`. A tenant gets one more only while it holds fewer than are left. URLs together get three quarters of the NBD connections, so that VMs have the rest. When the API's connections run out, the tenant with the most loses one. Revoking a token frees what it held, by [bug 1834](1834-old-customer-keeps-url.md)'s fix.

A token with a prefix now gets 16 transfers at a node, and not 32.

## Tests

`a_tenant_gets_only_a_share_of_the_transfers_and_connections` fails with 0.2.0's binary. `a_tenant_gets_half_of_the_urls_and_its_revocation_frees_them` wasn't run without the fix. The outside test's script no longer shows the bug.
