# Bug 2201: a power cut just after an evacuation leaves a disk stopped

Status: fixed.

## How it showed

It was a lead from [bug 381](381-move-begun-before-the-news.md), and repeated in the simulator at the first try. A node was paused until it was `out`. It woke, and before it heard that, took over a log with two full keepers and a dead one.
It evacuated the log, and saved a write. After a power cut, with every host back and room on all, the disk didn't open.

## Cause

The new set was chosen and dated by the taker's old epoch, so it may seat a node that the cluster has done without. Such a roster counts as old. Keepers refuse an ordinary move of that kind, but may not refuse an evacuation, whose destination can't be changed.

## Fix

A taker begins no evacuation while any node that it asks for room knows a later epoch. It tries again, and goes on once it has that epoch.

## Tests

`evacuations::an_evacuation_by_a_taker_that_has_not_heard_that_it_was_out_stops_no_log` failed without the fix. It also checks that the disk opens on full keepers once the news arrives.
