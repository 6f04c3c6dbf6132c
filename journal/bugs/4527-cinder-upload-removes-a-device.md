# Bug 4527: uploading a stopped VM's volume as an image removes that VM's device

Status: open.

Harm: stop.

Known issue: **Proxmox, Kubernetes and OpenStack.** With Cinder's `enable_force_upload`, uploading an attached volume of a stopped VM on cinder-volume's own host removes its device, so the VM can't start. From any other host the upload is refused. Leave that setting off, as it is by default. No test repeats it.

## How it showed

In an outside test of what the drivers assume of their platforms, by a model, in 3 runs of 3. It made Cinder's calls on real nodes, and Cinder's and Nova's parts were only read. The path and the reservation were gone, and `restore_devices` didn't bring them back (C21).

## Cause

`driver.py` keeps a device only if two attachment records name the host. Cinder's upload has no record, so the count is one: the VM's.

## Fix to try

No fix has been tried. Keep the device if any record at that host has a connector other than the one that is being ended.
