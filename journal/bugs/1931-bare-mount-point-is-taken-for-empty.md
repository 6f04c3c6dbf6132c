# Bug 1931: an unmounted `--data` is taken for an empty folder, so `accept-loss` gives up intact writes

Status: fixed.

## How it showed

A review of the known limits took up that of [bug 711](711-unmounted-beside-a-dead-host.md). It repeats in the simulator, and wasn't run on real processes.

Three keepers alone have a disk's last writes as the power fails. One is dead, and the other two start before their file systems are mounted. `accept-loss` names only the dead host, and succeeds.
The disk reads as the older data, even after both folders are mounted and their nodes restarted.

## Cause

A node remembered the mount point of each `--drive`, and refused a bare one. It had no such note for `--data`, since the note would be in the folder that is missing. For the same reason a node with a new `--data` took a bare `--drive` for a new one.
So it joined in the old folder's place and answered `accept-loss`, which salvaged the log without it. The real folder was then on an earlier branch, and counted for nothing.

## Fix

Before any folder is opened, `os/folder/mount_notes.rs` compares its mount with a note under `XDG_STATE_HOME`, which the package sets to `/var/lib`. If the mount has gone, the node exits or the drive is `missing`, and nothing is written there.
The error names both ways out: mount something, or delete the note. An emptied folder, or a new drive in the same place, starts as before.

The note has three depths. Devices alone miss a bind mount within one file system. Mount ids alone miss a bare folder that has been bound onto itself, as a service manager may do.
An outside test then showed that both miss a lost mount behind a link or a container's volume. So an empty folder is also refused if it is deeper in its file system than it was.

These were only thought through:

| Option | Why not |
|---|---|
| Have the epoch remember each member's mount point | It needs format 11, and the bare folder has an identity before any peer answers. It would cover a host whose own root is new at each boot. |
| Read `/etc/fstab` | It misses mount units, ZFS and scripts. |
| Leave a sign in the folder underneath | That takes root. |

The note is made at the first start of 0.3.0. A user with no lasting home, as in a container with one volume, has none: a node that can't write it logs a warning, and one whose home is discarded can't tell.

## Tests

`kelpie/tests/cluster/unmounted.rs` has four kinds of mount, each way out, and the drive. It wasn't run without the fix. The test of the package checks that the service's user makes the note; no test runs systemd itself.

A simulated folder has no mount point, so the expected failure that stood for this in the simulator has gone. Its control stays: `mistaken_histories::unmounted_hosts_whose_nodes_do_not_start_keep_their_writes_through_a_loss`.
