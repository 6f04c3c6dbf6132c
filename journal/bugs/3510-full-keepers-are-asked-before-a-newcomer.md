# Bug 3510: an evacuation can go on asking full keepers, and never its newcomer

Status: fixed.

## How it showed

While [bug 220](220-evacuation-cannot-reseat.md) was being mended, 7 of 300 schedules of `no_fault_during_an_evacuation_loses_a_saved_write` failed with `the log was never evacuated`.
In the two whose logs were read, the evacuation began, committed nothing for a second, and then fell back on the receipts. The disk opened, with its tail on two hosts.

## Cause

By reading: records go to the keepers that answer soonest, and a refusal is quick. A keeper that has refused is shunned for 50 ms, but a long tail is sent again less often than that. So the full keepers could be chosen every time.

## Fix

A keeper that a takeover has found too full for the tail ranks last, until what the receipts cover is committed. None of those 300 schedules fail.

## Tests

`full_schedules::evacuations::an_evacuation_asks_its_newcomer_before_full_keepers` has three of them.
