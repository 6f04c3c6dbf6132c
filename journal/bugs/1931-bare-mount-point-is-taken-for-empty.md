# Bug 1931: an unmounted `--data` is taken for an empty folder, so `accept-loss` gives up intact writes

Status: open.

Harm: data.

Known issue: A node whose `--data` isn't mounted starts as if its folder were empty, and `accept-loss` can then give up its intact writes for good. Before `accept-loss`, check that every host's data is mounted, and restart any node that started without it.

## How it showed

A review of the known limits took up that of [bug 711](711-unmounted-beside-a-dead-host.md). It repeats in the simulator, and wasn't run on real processes.

Three keepers alone have a disk's last writes as the power fails. One is dead, and the other two start before their file systems are mounted. `accept-loss` names only the dead host, and succeeds.
The disk reads as the older data, even after both folders are mounted and their nodes restarted.

## Cause

A node remembers the mount point of each `--drive`, and refuses a bare one (`drives/src/opening.rs`). It has no such note for `--data`, since the note would be in the folder that is missing.
So it joins in the old folder's place and answers `accept-loss`, which salvages the log without it. The real folder is then on an earlier branch, and counts for nothing.

## Fix

No fix has been tried. One has to act before the salvage, since an answer that has shown a write to be lost may never change. These are left to try:

- Note the mount point of `--data` in a place outside it that outlasts a reboot, which a packaged host has. Refuse to start if the path was a mount point and no longer is. A new, mounted drive would still start, as promise O1 asks.
- Have `accept-loss` name each host at which an empty folder answers.

## Tests

They are in `sim/mistaken_histories.rs`.

`accepting_the_loss_of_a_dead_host_gives_up_no_writes_of_unmounted_ones` is expected to fail. It tries up to 32 seeds. The writes were lost on the 12 in which none of the three voted. On the other 20 the command was refused, since another node didn't answer; why wasn't traced.

A simulated data folder has no mount point, so the test shows the node an empty folder, which is all that it sees of a bare one today. The first fix above must give the simulator such a mount point, and have the test unmount it.

`unmounted_hosts_whose_nodes_do_not_start_keep_their_writes_through_a_loss` is the control, and shows what a refusal to start would gain. On all of 32 seeds `accept-loss` was refused until the folders were back, and nothing was lost.
