# Following every piece of advice

## The problem

`status` gave its advice in some forty strings across two crates, and nothing showed which of them a test had ever followed.

## What was chosen

All of it is one enum, `Advice`, in `node-api`. The simulator's `advice` tests match on it, so a new variant doesn't compile without a scenario, and that fails unless `status` prints the very words.
Each scenario does as it is told, waits for `ok`, and reads the whole disk. Nodes still send each other sentences, so no format changed for it.

It can't stop somebody from writing advice straight into a sentence. And where advice has several branches, not every one is taken: `YieldOrConfirm`, `EndHeldRemoval` and `ConfirmDisputedHistory` have one each.

A removal is never advised with `--yes`, as a sole voter's was, since that skips the list of what is at stake.

## What it found

Bugs [2421](bugs/2421-no-way-out-of-a-lost-snapshot-list.md) to [2425](bugs/2425-health-flickers.md). The other advice worked as it stood.
