# Bug 346: a look-up of one or two nodes can differ from the full ranking

Status: fixed.

## How it showed

`the_shortlist_changes_no_answer`, whose cases are random, failed about once in 11,000 cases. That is one run of CI in 45.

## Cause

The shortlist's answer stands if it shows that none of the first three winners is absent. With fewer picks it doesn't show that. An absent winner's handicap can change even the first pick, if a host's nodes are in two racks.
Every caller asks for three nodes or more, so no copy was misplaced.

## Fix

The shortlist is tried only for three nodes or more (`epoch/placement.rs`).

## Cost

None. No placement changes.

## Tests

`the_shortlist_changes_no_answer_of_fewer_nodes_than_there_are_copies` fails without the fix. The random test has since passed 300,000 cases.

## Attack

A review read every caller, and each asks for three nodes or more. The fix only chooses the full ranking more often. The random test has its old cases and its old comparison. Nothing was run.
