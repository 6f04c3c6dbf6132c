# Bug 3601: after a restore around a running node, keeper seats wait and health stays degraded

Status: fixed.

## How it showed

On 83affd44, one run of an outside check restored five of six hosts with clients at the cut, emptied the survivor and ran `accept-loss`. The fork ended, but 85 s later 14 keeper seats still waited. The guesses were an overloaded machine, and [bug 3520](3520-survivor-seats-restored-keepers.md)'s rule for newcomers.

`left_out::no_seat_is_left_waiting_once_a_survivor_with_busy_disks_is_emptied` does the same in the simulator, with a disk that the restore undoes beside six others.

| Restored keepers | Seeds 0 to 19 |
|---|---|
| Trust any writer (`TrustLateWriters`) | In all 20, one or two seats still wait after 60 s. |
| Ask the writer's old set first | All 20 are healthy within 60 s, and read the backup. The 18 that were timed took 2.3 s at most. |

## Cause

So it isn't load, and it takes a restored keeper that obeys the survivor. The likely way is an install that no brief follows, since bug 3520's rule holds that back. Which logs those seats were of, and why adoption didn't clear them, wasn't traced. Nor was the outside check run again.

## Fix

[Bug 3521](3521-survivor-erases-an-earlier-branch.md)'s: a keeper that knows of its restore gives the survivor no seat.
