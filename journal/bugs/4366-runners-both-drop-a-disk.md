# Bug 4366: with `--share`, a disk that changes its VM on one host is never backed up again

Status: fixed.

## How it showed

An outside test of backups, by a model, attached 12 disks to new owners at the same node, under two runners. Seven got no more backups, and no metric showed it (E4).

## Cause

A runner asked for a disk's owner again only if its list of nodes changed, or its own job for it failed. The old VM's runner learnt the new owner, and dropped the disk. The new VM's had no job for it, and so never learnt.

## Fix

Every runner looks at every reserved disk again twice a period, or hourly if that is sooner, each disk at a time of its own. Until then the new VM's runs are taken without it, as they are without any disk that has just been attached.

| Only thought about | Against it |
|---|---|
| The owner in the listing | The catalog stores and sends that layout, so it needs a new format |
| Sharing by host, which the listing has | A VM's disks may be on two hosts, and runners of two releases would leave VMs out |
| The old VM's runner keeps the disk | It forgets at a restart, and takes the disk apart from its new VM |

## Cost

Worked out, and not measured: with 40,000 reserved disks and an hourly schedule, each runner makes 22 more calls a second. With a daily one it makes 11.

## Tests

`a_disk_that_changes_its_vm_on_one_host_is_still_some_runners`.

The fix's first tests were seen to fail without it.
