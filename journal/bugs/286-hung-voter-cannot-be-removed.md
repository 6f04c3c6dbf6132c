# Bug 286: a voter whose drive hangs in the middle of a round can't be removed until it is stopped

Status: fixed.

## How it showed

It was a lead, and showed in the simulator. After a power cut every voter was needed. One that had been drained answered a round's probe, and then its drive hung. Its `member remove` ended with an unknown outcome, and disks went on waiting.

## Cause

A step is repeated for as long as it lacks only voters that say they are saving, and the other voters leave it the floor. So no order got a round of its own.

## Fix

A step isn't repeated once an operator's order gives up a voter that it waits for (`Round::is_in_the_way`). No other order could do without that voter. One that still holds data is refused as before, and must be stopped first, which ends the round too.

## Cost

None.

## Tests

`slow_keepers::a_voter_whose_drive_hangs_in_the_middle_of_a_round_can_be_removed` failed without the fix.

## Attack

A review gave the removal at each of the four other voters, with and without a `confirm-voter` before it, on two seeds. Each went through, and the disk opened.
