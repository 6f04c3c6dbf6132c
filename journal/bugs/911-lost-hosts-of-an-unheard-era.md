# Bug 911: lost hosts are locked out if the survivors never heard of their era

Status: partly fixed.

Known issue: if the hosts that `accept-loss` gives up had been through a power cut which all the survivors missed, their drives can't be added to other nodes, though they may have last copies. Start each such host whole, once with `--rejoin`. After two such power cuts, a store that last changed between them is refused even then.

## How it showed

[An attack on eras](../attack-on-eras.md) found it, in the simulator, with no restore and no drill. Eight hosts lost power, and only the five voters came back. Those then failed, the other three started, and the loss was accepted.
None of the five could rejoin, and the warning said to empty them. Their drives were refused too.

## Cause

The voters had begun an era, and the survivors forced another from the same epoch. Each side takes the other's for a drill's. A forced era admits later files of the era that it ends, but not those of one that it never heard of.

## Fix

`--rejoin` asks the join addresses. If one has an epoch that has given this node up, and that history parted from its own by a forced era, the node takes that epoch and a new id, and serves its stores. The warning now says so.
A running node still never does that by itself, since a drill that has given up the real hosts looks the same. The cost is that a drill's folder can be let in too, if the real cluster's first era since the backup was forced, and an operator both names its host and starts it with `--rejoin`.

## What was tried

Nothing was built for a drive by itself, which would need a flag on `drive add`. A node remembers one epoch in which it was given up, so the case of two unheard eras would need a list; that case was only read.

## Tests

`hosts_that_were_given_up_rejoin_though_the_survivors_missed_their_era` passes with the fix, and its first version, with those eight hosts, failed without. Both now have seven hosts, two of them out, so that the lost stores always change in the unheard era. `the_folder_of_a_drill_cannot_rejoin_once_its_host_is_given_up` is the control.
`a_lost_hosts_drive_is_served_though_the_survivors_missed_its_era` is expected to fail.
