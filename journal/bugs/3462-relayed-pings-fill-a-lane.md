# Bug 3462: relayed pings to dead hosts fill a live node's lane

Status: fixed.

## How it showed

Seeds 41 and 112 with `--resumes`, at f58f8b96. After a power cut with two hosts away, `cluster resume` ended with its outcome unknown, on a network that lost nothing. Both seeds have the smallest lanes, in which three calls run at once.

## Cause

No epoch could say that the two were down, so every node kept looking for a way to them through the others. A relay admits only so many long calls of each kind, but passed on any number of pings, and one to a dead host holds its place for 3 s.
The traces show live nodes not answering pings for seconds. That the relayed pings were what filled their lanes is from reading the code.

## Fix

Once a node has left the relay's own calls unanswered for 250 ms, every call to it counts as long. A relay that isn't calling that node itself is as before. With real bounds a lane has about 2,000 places, and this was never seen there.

## Tests

`relayed_pings_to_dead_hosts_leave_room_for_a_resume`. It wasn't run without the fix.
