# Bug 3302: after an evacuation, a log can move back to keepers that are full

Status: fixed.

## How it showed

`an_evacuation_outlasts_the_reboot_of_its_newcomer`, the test of [bug 220](220-evacuation-cannot-reseat.md), failed after unrelated changes to the random draws, and passed after later ones. It failed in 9 of its first 91 worlds.

## Cause

One was traced. The evacuation ends on two full keepers and three with room, of which the newcomer is no home of the log. An ordinary move follows, and takes no account of room. A keeper would stay on for the home that is down, but not one that has rebooted. So the log is left with four seats, of which two are full.

There was a second way. An evacuation makes its set up to five with former keepers, and may pick the one that is down. That home then has its seat, so nobody stays on for it, and the move drops the newcomer.

## What was tried

A move was made to seat such a keeper again, wherever the set would otherwise shrink. Five of 26 worlds still stopped, against six before. That wasn't traced, and it was taken out.

Filling only the empty seats, with runners-up that have room, left 10 of 120 worlds stopped. Two were traced, and showed the second way.

The fix below at first applied during a takeover too. Every test passed, even bug 220's expected failure, and that gave it away: the stand-in was sent the tail before the evacuation began, so the tests rebooted it too early to matter.

## Fix

Once a writer has met a full keeper and committed its START, it asks for the keepers' room whenever it would place the log on fewer than five that are up. If fewer than three have 1 MiB, runners-up with room **stand in** for the seats that are empty or down (`add_stand_ins` in `log/writer/room.rs`).
It is an ordinary move, whose destination the model already leaves free. A writer that has met no full keeper sends nothing more than it did.

None of 200 worlds stop, against 8 of 100 before.

## Cost

A log without a seat for one of its homes doesn't fit its placement. So while it has no client, it is adopted every few seconds until that home is back or out, as it already was when a keeper stayed on.

## Tests

`full_schedules::evacuations::a_log_stays_with_a_newcomer_that_has_rebooted_while_its_homes_are_full` was an expected failure, and passes in all its 80 worlds.
