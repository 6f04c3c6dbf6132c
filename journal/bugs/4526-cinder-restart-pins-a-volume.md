# Bug 4526: a restart of Cinder during a job leaves the volume stuck at that host

Status: open.

Harm: stop.

Known issue: **Proxmox, Kubernetes and OpenStack.** If cinder-volume or cinder-backup restarts during a backup, restore, upload, download or migration, the volume stays mapped at that host. It can't be attached elsewhere or deleted, and a refused delete marks it `available`, even with half an image. Run `kelpie disk unmap` there. No test repeats it.

## How it showed

In an outside test of what the drivers assume of their platforms, by a model, in 3 runs of 3. It made Cinder's calls for a download on real nodes, and Cinder's own part was only read (C21). `restore_devices` maps the volume again after each reboot.

## Cause

Cinder's own jobs call `initialize_connection` with no attachment record, and nothing calls `terminate_connection` after a restart. Its cleanup calls only `clear_download`, which the driver lacks. The driver takes any reservation for a VM's (`volumes.py`).

## Fix to try

No fix has been tried. Take a reservation of `device:cinder` for a leftover if the volume has no attachment at that host. Unmap it in `initialize_connection`, `delete_volume` and `clear_download`.
