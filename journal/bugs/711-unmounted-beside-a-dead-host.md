# Bug 711: hosts that start unmounted while another is dead can lose saved writes

Status: fixed.

## How it showed

A developer varied [bug 710](710-three-unmounted-hosts.md)'s test. One of the three keepers with the last writes is destroyed, and the other two start once on empty folders. After `accept-loss` the slots read as the older data.

## Cause

An unmounted folder looks just like an emptied one, and promise O1 has that take its place unasked. Bug 710's rule counts only replacements, so these two are admitted, and the dead host is the third loss.
When the real folders came back they took new ids, and erased their logs.

## Fix

A replaced folder keeps its logs when it takes a new id, and they are its own. A seat's tenure is a random 64-bit number, so whichever member answers with the tenure of a replaced seat has that seat (`Answers::standing_of`).
It is *unproven*, like any keeper that may have been rolled back, so the models cover it as a rollback. A replaced seat already made a takeover hear every member, so it is found.

The case above is then one loss, and an ordinary takeover recovers it with no operator. With three dead keepers the salvage seats the real folder, so a takeover that finishes an interrupted salvage has its records too.
A folder that returns after a salvage is on an earlier [branch](../undone-keepers.md), and counts for nothing. One that an operator removed still erases its logs.

## The limit

**An operator who accepts the loss before the folder is back has given its writes up.** Until then the cluster has seen exactly what it would if the folder had been emptied, and there it must serve the older data once the operator says so.
An answer that has shown a write to be lost may never change, so the folder's return can't mend it.

## What was tried

The first fix kept such logs as *relics*, which had no seat and showed no roster, and which only a salvage read. It passed an attack on real processes, with two exceptions. An ordinary takeover finished a salvage that was interrupted, and read no relic.
And a disk that was created while only those three hosts were up was lost, 13 times of 13, since no member knew a roster of it. Both came from treating the folder as less than a keeper, so relics are gone.

These were only thought through:

- Counting hosts that are down or out. When the voters decide, a dead host looks like one that is slow to boot. So after a power cut two emptied hosts would wait for it even where no log needs it, and a single one for a rack that is switched off.
  Logs wait for a node that isn't admitted, so this would stop disks within two losses. It also misses a host that dies just afterwards.
- Counting removed hosts. The losses don't say whether one was drained first, so one emptied folder after two planned removals could need an operator. In the test the removal comes after both replacements anyway.
- Refusing to start. A bare mount point and an emptied folder give the node the same files and the same command line, so O1 allows a refusal only on evidence from outside the folder. The packaged unit has some: systemd documents that `StateDirectory=` makes it require
  the mounts of `/var/lib/kelpie`, if they are in `/etc/fstab`. A note of the usual mount point, as for drives, would have to outlast a reboot, and a node has no such place.

## Cost

An old backup that is put in the place of an emptied folder is now a rollback that can't be seen, as it always was if nothing was emptied in between. It is one of the two losses either way.

## Tests

All are in `sim/unmounted.rs`, and none was run on real processes since relics went.

| Test | Case |
|---|---|
| `two_hosts_that_start_unmounted_beside_a_dead_one_lose_no_saved_write` | The original |
| `a_salvage_takes_up_the_records_or_the_checkpoint_of_a_folder_that_was_only_unmounted` | Two dead hosts, write-back and a restart |
| `a_salvage_that_is_interrupted_still_takes_up_the_records_of_a_folder_that_was_only_unmounted` | It failed with relics. Its schedule now needs no salvage |
| `a_salvage_of_three_dead_keepers_seats_the_real_folder_and_may_be_interrupted` | The same interruption, where one is needed |
| `a_disk_that_was_created_while_only_those_three_were_up_is_whole` | No other member has a roster |
| `a_deletion_that_only_the_unmounted_folders_have_stays_in_force` | Only they have the catalog's record |
| `an_old_backup_in_the_place_of_an_emptied_folder_brings_nothing_back` | The folder that returns is out of date |
| `a_folder_that_is_mounted_only_after_the_salvage_changes_no_answer` | The limit |
