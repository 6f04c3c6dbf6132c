# Bug 950: after a salvage, homes pass a dead copy to and fro

Status: fixed.

## How it showed

Seed 15 of `salvage::random_schedules` at 580ceb4c: "the rejoin never ends: recovery has 1 partitions to compare, and up to 0 objects to copy".
After two hosts had rejoined, four nodes went on fetching from each other for 123 s, 1,199 copies in all, of a disk with 8 slots. No data was at risk: recovery worked for nothing, and health stayed degraded.

It looked like one comparison that was stuck, and then, since the status cleared 3 s later, like an unlucky sample. The repair summaries showed that it was neither.

## Cause

A node that has fetched a copy offers it to the other homes. If the copy is disputed, the node audits it *afterwards*, before it gives evidence, and drops it if it is dead.
By then another home has fetched it, and does the same: it finds that the first lacks the copy, hands it back, and drops it. That ends only by luck, when an audit removes the copy before it is offered.

This was read from the code, and borne out by the fix's effect. No single copy was traced.

## Fix

Once a loss has been accepted, a node whose doubt comes from a fetch audits the copies that a home lacks altogether *before* it hands them on (`may_hand_on_garbage`). A node that has been away did so already.

| Seeds 0 to 59 | Before | After |
|---|---|---|
| Copies sent on because they had been fetched, in the worst seed | 1,614 | 6 |
| Seeds with more than 100 | 7 | 0 |
| Seeds that fail | 1 | 0 |

Auditing all disputed copies before the comparison was only thought about. It would make the first repair after a loss wait for the logs.

## Tests

`an_interrupted_accept_loss_and_the_rejoins_after_it_give_no_wrong_data_and_lose_nothing_more`, unchanged. It notices only a loop that is still going after 120 s, so six of those seven seeds passed.
