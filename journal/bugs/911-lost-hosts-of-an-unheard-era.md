# Bug 911: lost hosts are locked out if the survivors never heard of their era

Status: fixed.

## How it showed

[An attack on eras](../attack-on-eras.md) found it, in the simulator, with no restore and no drill. Eight hosts lost power, and only the five voters came back. Those then failed, the other three started, and the loss was accepted.
None of the five could rejoin, and the warning said to empty them. Their drives were refused too.

## Cause

The voters had begun an era, and the survivors forced another from the same epoch. Each side takes the other's for a drill's. A forced era admits later files of the era that it ends, but not those of one that it never heard of.

## Fix

`--rejoin` asks the join addresses. If one has an epoch that has given this node up, and that history parted from its own by a forced era, the node takes that epoch and a new id, and serves its stores. The warning now says so.
A running node still never does that by itself, since a drill that has given up the real hosts looks the same. The cost is that a drill's folder can be let in too, if the real cluster's first era since the backup was forced, and an operator both names its host and starts it with `--rejoin`.

A drive by itself is let in by `drive add`, if its store names a node that a forced era went on without, and an epoch among the numbers which that era skipped. It is labelled afresh at once, so that the word outlasts a restart.
It isn't served unasked, since a drill on that host leaves the same label.

A node now keeps the last epoch of every era that it is given up in, and not just one. That is for two unheard eras, and for a host that is given up twice. Neither has a simulation.

## Tests

`hosts_that_were_given_up_rejoin_though_the_survivors_missed_their_era` and `a_lost_hosts_drive_is_served_though_the_survivors_missed_its_era` each failed without their part of the fix.
`the_folder_of_a_drill_cannot_rejoin_once_its_host_is_given_up` and `the_drives_of_a_drill_are_refused_and_left_as_they_are` are the controls.
