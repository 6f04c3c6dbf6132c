# Bug 381: a power cut just after a long partition ends leaves a disk needing `accept-loss`

Status: fixed.

## How it showed

In a review of [bug 285](285-returning-gateway-misdates-a-log.md), in the simulator. An idle gateway was cut off until health was `ok` without it. The cut ended, its guest wrote, and the power failed 5 ms later.
Every node started on its own folder, but the log could never be taken over. With the new epochs held up, any later power cut did the same, and so did a pause in the middle of the move's first step.

## Cause

The gateway had heard nothing, so no keeper had told it of a newer epoch, and it began to draw the log onto itself. Its keepers knew better, and stored the joint roster all the same. That was then the newest, and known to be old.

## Fix

A keeper refuses to begin a move whose destination has a node that its own, newer epoch shows to have gone since (`Roster::has_outdated_proposal`). The writer chooses again once it has that epoch. A set's date is the epoch that it was chosen by.

That only holds briefs back, as the network may, so the models are unchanged. A takeover's first roster and an evacuation are exempt, since their destinations can't be changed. A misdated evacuation was [bug 2201](2201-evacuation-by-an-outdated-taker.md).

The gateway is a newcomer itself, and as far behind, so it stores the joint roster all the same, and a takeover that hears every member finds that. So a takeover passes over a joint roster that is known to be old, if the highest
that its first set has is that set alone (`Answers::before_stillborn_move`). Any takeover that doesn't hear the newcomers does the same, so the models cover it. The newcomers are still heard, and a later roster of theirs still wins.

## What was tried

Briefing newcomers only once a seat of the first set has stored the move was built (`State::seats_to_brief`), and this case then passed. It costs every move a round of syncs, and so shifts every simulation.
Three tests in `salvage::rejoining` then failed before any host had rejoined: a block that `blocks_after_rejoins_with` expects on the two survivors was unreadable after the other three were lost. That wasn't traced, so the rule wasn't kept.

## Cost

After a refusal, writes may wait for the step's limit of 3 s. Protocol: one more refusal.

## Tests

In `old_sets::dates`, `a_power_cut_just_after_a_long_cut_has_ended_stops_no_log` failed without the fix, as did the schedules of `keepers_do_not_store_a_move_that_was_begun_by_an_old_epoch`.
`a_move_that_was_refused_is_made_once_its_writer_has_the_news` checks that the log still follows. `a_move_that_only_its_outdated_writer_has_stored_stops_no_log` failed without the second rule.
`a_move_onto_an_absentee_is_passed_over_only_if_no_seat_of_the_first_set_has_it` is its control, in `log/answers.rs`.

## Attack

A review read the first rule, and ran nothing. The refusal comes before the promise, the mark and the roster, so it stores nothing, as if the brief were lost. It needs an epoch newer than the set's date, and a writer that has that epoch dates its set anew, so it doesn't last.
