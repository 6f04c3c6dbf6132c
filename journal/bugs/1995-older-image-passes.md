# Bug 1995: an older image of a guest's memory is restored after a later save

Status: partly fixed.

Harm: data.

Known issue: `virsh restore` of an external snapshot's memory file is let through over newer data, if the same run of an NBD domain was saved afterwards. Restore only what `virsh save` wrote.

## How it showed

An outside test of the fixes for VMs found it. An image was made, the disk was written, the domain was saved, and the first image was restored. Its guest undid the write.

## Cause

[Bug 1040](1040-saved-guests-that-carry-no-stamp.md)'s record names a run. Two runs with no id passed for one, and an external snapshot makes a second image of one run.

## Fix

A run with no id now matches no record. One that began under 0.2.0, or had no Kelpie disk at first, is given an id when libvirtd next restarts. libvirt tells a hook neither of a snapshot nor which file it restores, so that case is left.

## Tests

`a_run_with_no_id_is_not_restored_unless_a_restart_of_libvirtd_has_given_it_one` fails without the fix. The script no longer shows the case of an upgrade. Its case of a plugged disk ends early, since a restore in its set-up is now refused too. `an_earlier_image_of_the_same_run_is_refused` is expected to fail.
