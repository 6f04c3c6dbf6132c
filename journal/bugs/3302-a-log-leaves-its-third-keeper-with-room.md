# Bug 3302: after an evacuation, a log can move back to keepers that are full

Status: open.

Harm: stop.

Known issue: While two of a disk's keepers are full and a third is down, a reboot of the host that took that one's place can leave the disk's writes refused, although three hosts have room. Make room, or bring the host that is down back. Nothing is lost.

## How it showed

`an_evacuation_outlasts_the_reboot_of_its_newcomer`, the test of [bug 220](220-evacuation-cannot-reseat.md), failed after unrelated changes to the random draws, and passed after later ones. It fails in 9 of its first 91 worlds.

## Cause

One was traced. The evacuation ends on two full keepers and three with room, of which the newcomer is no home of the log. An ordinary move follows, and takes no account of room. A keeper would stay on for the home that is down, but not one that has rebooted. So the log is left with four seats, of which two are full.

## What was tried

A move was made to seat such a keeper again, wherever the set would otherwise shrink. Five of 26 worlds still stopped, against six before. That wasn't traced, and it was taken out.

## Tests

`full_schedules::evacuations::a_log_stays_with_a_newcomer_that_has_rebooted_while_its_homes_are_full` is expected to fail.
