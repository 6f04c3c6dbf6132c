# Bug 83: one unreadable leaf takes its whole drive out of service

Status: fixed.

## How it showed

Both mirrors of one leaf were on bad sectors that took 100 ms to fail. After the next write to that object the drive was `stalled`, and stayed so until its store halted.

## Cause

The store's writer waits for a map that it can't read, so the drive was left aside. The holder drops such a copy once another has been verified, which ends the wait, but it looked only at serving drives.

## Fix

It looks at stalled drives too, by the same rule: another holder must have read a copy that covers as much. Only the copies whose maps are unreadable are removed. The drive then serves again after three good probes.

## Cost

None. The drive is still left aside for the seconds that it takes to prove the sectors bad, and its writes go to the others meanwhile.

## Tests

`a_map_on_bad_sectors_costs_its_copy_and_not_its_drive` fails without the fix. In the original case the copy is now dropped and fetched anew.

## Attack

A review read the removal. It still needs a verified copy elsewhere that covers as much, and touches no store that has yet to show whose it is. It found nothing, and ran nothing new.
