# Bug 774: a node that restarts under another name refuses its VMs

Status: open.

Known issue: a node that restarts under another name, as it does if its hostname changes and `name` isn't set, refuses the VMs whose disks are reserved at it. Health stays `ok`, and `member drain` names none of those disks. Nothing is lost. Set `name` to the old name, and restart the node.

## How it showed

A tester restarted `n1` on its own folder as `n1.example.com`. Its VM's export was refused, and `disk list` showed the disk as reserved at `n1`, which was no member. `disk migrate` and `disk detach` both needed `--force`.

## Cause

A member may take any name that is free (`Draft::admit`). A reservation goes by the node's name, so that it outlasts an emptied folder.

## What was tried

Nothing was built. To refuse the start would take a host's copies and votes away whenever its hostname changes, and end the renaming that [epochs.md](../../docs/epochs.md) allows. To keep the stored name when none is given would spare that, but an emptied folder would then join beside its member, and not replace it.

## Cost

None.

## Tests

`a_reservation_outlasts_a_restart_under_another_name` is expected to fail. Its first restart, under the same name, is the control.
