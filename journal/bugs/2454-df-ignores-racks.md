# Bug 2454: `df` ignores racks

Status: fixed.

## How it showed

In an outside test of operations, with racks of 2, 2 and 1 equal hosts. It offered 486M. The lone host had 290M, and health was degraded once that was full.

## Cause

`df` had its own rule for what fits, which knew only of hosts. The check of a drain had the right one.

## Fix

Both use `node-api/capacity.rs`. The check for room before a flatten still goes by hosts, since it refuses only what can't be written.

## Tests

`df_offers_no_more_than_the_smallest_of_three_racks_can_take` fails without the fix.
