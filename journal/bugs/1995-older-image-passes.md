# Bug 1995: an older image of a guest's memory is restored after a later save

Status: fixed.

## How it showed

An outside test of the fixes for VMs found it. An image was made, the disk was written, the domain was saved, and the first image was restored. Its guest undid the write.

## Cause

[Bug 1040](1040-saved-guests-that-carry-no-stamp.md)'s record names a run. Two runs with no id passed for one, and an external snapshot makes a second image of one run.

## The fix of 0.3.0

A run with no id now matches no record, [at a cost](2642-save-before-the-runs-id.md). One that began under 0.2.0, or had no Kelpie disk at first, is given an id when libvirtd next restarts.

libvirt names no file to a hook, but a managed save has a fixed place, and a snapshot's description names its memory's file. So a save now records a hash of the managed image's end, or else of each listed snapshot's. At a restore the hook looks at the files that libvirtd has open, and refuses another image of that run.
Each image costs 16 MiB of reading. If the hook may not read those files, as on NFS with `root_squash`, it goes by the run's id alone. That, AppArmor and SELinux weren't tried.

For an image that libvirt doesn't list, the hook records when the save began, and refuses a file that was last written before then. A time is never a reason to accept one.
The cost is that a good save is refused if its file server's clock is behind by more than the save took. The refusal says to `touch` it. No real file server was tried.

**What was left** was such an image with a later time, as after `cp`. The hook is told of neither file, both have the run's id, and libvirt calls no hook at a snapshot. Only refusing every plain `virsh restore` would end it.

A watcher that changed the domain's metadata at each of libvirt's `Resumed` events was tried. With a save right after the snapshot, it came too late in 3 runs of 3, and both images had the same id. With 2 s between them it worked.

## Fix

Release 0.4.0 deletes all that, and does [refuse every restore that no stamp covers](../restores-and-second-parts.md). Each image of a PC with vhost-user disks has its own stamp, so no file has to be recognised.

## Tests

`a_fresh_copy_of_an_earlier_image_of_the_same_run_is_refused` was the expected failure. `over_vhost_user_it_gets_only_errors_and_the_later_one_is_served` and `only_the_last_save_is_served_on_any_host_and_whatever_its_xml` have real guests try to write.
