# Bug 774: a node that restarts under another name refuses its VMs

Status: fixed.

## How it showed

A tester restarted `n1` on its own folder as `n1.example.com`. Its VM's export was refused, and `disk list` showed the disk as reserved at `n1`, which was no member. `disk migrate` and `disk detach` both needed `--force`.

## Cause

A member could take any name that was free (`Draft::admit`). A reservation goes by the node's name, so that it outlasts an emptied folder.

## Fix

A member keeps its name. A node on its own folder runs under the name in its stored epoch, whatever it was started under, and the voters list no member under another. `status` warns, since an emptied folder there would join beside its member and not replace it.

It still announces itself under the name that it was started with. The first fix didn't, so a backup that was started under a later member's name ran on as its old owner. `a_backup_from_before_a_member_joined_does_not_get_its_name` found that.

The others were only thought through. To refuse the start would take a host's copies and votes away whenever its hostname changes. To list former names in the epoch would have every use of a name go through that list, in reservations, sockets' notes and commands.

## Cost

A node can't be renamed in place, which also moved all its data, since placement hashes names. Drain and remove it, and start it with `--rejoin`. A folder from before a rename by an earlier release starts twice.

## Tests

`a_reservation_outlasts_a_restart_under_another_name`, which also checks the warning. The second start of an old folder has no test.
