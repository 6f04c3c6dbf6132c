# Bug 140: `status` calls an emptied, running node "not answering", and advises removing it

Status: open.

Known issue: if one host is gone for good and another has been emptied and runs, as after a power cut, `status` may call the running one "not answering" and advise removing both. Removing only the dead one is enough, and neither command loses data.

## How it showed

With real processes: on three, four or five hosts after a power cut, and on three without one. `status` advised `kelpie member remove n1 n2`, though n1 ran. An operator who won't give up a host that runs has no advice to follow.
Both that command and `member remove` of the dead host alone brought back every byte.

## Cause

By reading: the emptied node has a new id, and can't take its old one's place while agreement on epochs waits. `status` asks and pings members by id, so the old id is silent, and it is reported under the name that the running node still has.

## What was tried

No fix yet. `status` would have to learn that an empty folder answers at that member's address, say so, and leave the name out of the command when removing the others is enough.

## Cost

None.

## Tests

`status_advises_removing_only_the_dead_host_beside_an_emptied_one` is expected to fail. Its control, `removing_only_the_dead_host_is_enough_beside_an_emptied_one`, passes.
