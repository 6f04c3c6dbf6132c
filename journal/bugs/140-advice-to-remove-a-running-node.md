# Bug 140: `status` calls an emptied, running node "not answering", and advises removing it

Status: fixed.

## How it showed

With real processes: on three, four or five hosts after a power cut, and on three without one. `status` advised `kelpie member remove n1 n2`, though n1 ran. An operator who won't give up a host that runs has no advice to follow.
Both that command and `member remove` of the dead host alone brought back every byte.

## Cause

The emptied node has a new id, and can't take its old one's place while agreement on epochs waits. `status` asks and pings members by id, so the old id is silent, and it is reported under the name that the running node still has.

## Fix

`status` greets the members that sent no report at their addresses. One for which a new folder answers is listed as "running on an empty folder, and waiting to be admitted", and is left out of the command: it takes its old place as soon as the voters can decide.
The exception is a [sole voter](65-sole-voter-lost.md), whose old folder has to be given up first. `status` says that the empty one joins afterwards.

## Cost

One more small call for each silent member, beside the ping that it already got.

## Tests

`status_advises_removing_only_the_dead_host_beside_an_emptied_one` follows the advice and reads the data, on 3, 4, 5 and 20 hosts. Its case of five failed without the fix. `removing_only_the_dead_host_is_enough_beside_an_emptied_one` is the control.

## Attack

A review read the fix and its test, and found nothing. It ran nothing new.
