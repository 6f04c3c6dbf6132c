# Bug 2660: among many disks, a removal lists most of them as not looked over

Status: fixed.

## How it showed

A run at full size for [bug 1882](1882-removal-among-many-disks.md). Eight hosts had 130,548 disks, and three were killed. `member remove` took 141 s, and listed 113,667 disks that "could not be looked over in time".
The machine had a load of about 100 on 20 cores. Any three hosts that have restarted call for the same examination, so after a power cut a harmless removal could have needed `--yes`.

## Cause

All the disks together had one minute.

## Fix

Each keeper's minute begins again with each of its verdicts. That ends once there is a new epoch, so that a removal never goes by verdicts from over a minute before a change that this node has heard of.

## Cost

Among so many disks the command can take minutes, with `--yes` too, and prints nothing meanwhile. `member remove` without `--yes` examines them twice. At that run's rate each time would take about 8 minutes.
Disks that wait for the removal wait that much longer. A new epoch still leaves the rest listed.

## Tests

`many_disks::disks_are_not_at_stake_because_examining_them_all_takes_minutes` fails without the fix. `an_examination_ends_once_it_gets_no_further` and `an_examination_does_not_go_on_for_long_after_a_new_epoch` guard its two limits.
The run at full size wasn't repeated with the fix.
