# Bug 4206: drives that are busy with reads are taken out of service as hung

Status: fixed.

## How it showed

In an outside test with capped drives, by a model, reads queued for about half a second at each of twelve sound drives. They were left aside 85 times in a minute, and health was `degraded`.

## Cause

A read counted as progress only if it had begun before the wait did, and only a write renewed that mark. So a batch that read twice in a row seemed to hang while a thousand reads a second ended. Any batch of over 3 s counted as a hang too.

## Fix

The mark is gone. [The rule](../busy-or-hung.md) compares the oldest operation's age with the times of those that end. Reads don't count, and a batch's age does, only if an operation has failed during it, as when it reads a bad sector again and again.

## Cost

Two readings of the clock for each operation of a store. That wasn't timed.

## Tests

Those of [bug 4205](4205-busy-hosts-are-marked-down.md), with two drives.
