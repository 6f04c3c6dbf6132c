# Bug 2102: steady broken links mark up to four hosts of five down

Status: open.

Harm: stop.

Known issue: If most hosts of a small cluster lose their links to each other but all reach one, they can be marked down together, and writes wait for some 13 s.

## How it showed

An outside test under recorded load cut all six links among four hosts of five. In three runs of three, after four to seven such cuts, three or four were marked down again and again. A guest of the fifth waited 12 to 13 s.

## Cause

From reading: `Agenda::mark_down` spares the last three hosts only from accusations of blocked links, and not of silence. Yet the accused are themselves reporting, by way of the fifth. Write-back uses only hosts that are up.

## What is left to try

Apply `can_spare` to any accused host whose own reports arrive. Nothing has been tried.

## Tests

`links::hosts_that_all_reach_one_other_are_not_all_marked_down` is expected to fail.
