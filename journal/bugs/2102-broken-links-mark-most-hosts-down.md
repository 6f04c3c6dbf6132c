# Bug 2102: steady broken links mark up to four hosts of five down

Status: fixed.

## How it showed

An outside test under recorded load cut all six links among four hosts of five. In three runs of three, after four to seven such cuts, three or four were marked down again and again. A guest of the fifth waited 12 to 13 s.

## Cause

`Agenda::mark_down` spared the last three hosts only from accusations of blocked links, and not of silence. Yet the accused were themselves reporting to the fifth. Write-back uses only hosts that are up.

## Fix

A host whose own reports arrive is marked down only if three others stay up. A report is kept for 1.5 s, and silence takes 2.5 s to notice, so a dead host is found as soon as before.
Two of the four are still marked down while their links are broken.

## Tests

`links::hosts_that_all_reach_one_other_are_not_all_marked_down`, which failed before the fix.
