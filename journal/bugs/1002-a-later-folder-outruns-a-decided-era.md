# Bug 1002: a later folder outruns an era that is decided but not yet heard of

Status: fixed.

## How it showed

It was found by reading, and the model of eras shows it once strays may turn up as soon as the era is decided. Before, they waited until every voter had stored it.

## Cause

Voters that have accepted the era, and not heard of the decision, still have the backup's epoch. They take a stray's later one for news, and the hosts that have the era become the strays.

## Fix

Such a voter no longer counts as saying that the old era is open, and leaves the later epoch itself. If another voter took that epoch in the middle of the round, the era was never decided, and both would wait for ever.
So it does follow a voter that is still in the incarnation which the proposal seats.

## Tests

The model fails without `AnAcceptedEraMayHaveBegun`. It takes a decision as one step, so it doesn't check the exception.
