# Bug 1845: commands on tokens fail in parallel, on a healthy cluster

Status: fixed.

## How it showed

An outside test of the API revoked 128 tokens, 32 at a time. 73 commands exited 3, and their tokens stayed valid.

## Cause

The epoch keeps 16 receipts. An order that 16 others had overtaken was called unknown, although its node had seen each of them go by.

## Fix

While an order waits, its node moves its starting point up to each epoch that it has checked. One that is 16 behind before it is first sent has done nothing, so it is superseded, and the command starts again by itself. A node that misses 16 orders at one stroke still says that it doesn't know.

## Tests

`many_tokens_can_be_made_at_once`. It wasn't run without the fix. The outside test's script no longer shows the bug.
