# Bug 4534: after a node's restart, an unplugged read-only drive can't be removed while its VM runs

Status: open.

Harm: error.

Known issue: **Proxmox, Kubernetes and OpenStack.** If a Proxmox VM's cloud-init drive or read-only disk hasn't been read since its node restarted, and is then unplugged, freeing or renaming it is refused with "the disk has a client". Stop the VM first, or use `disk detach --force`. No test repeats it.

## How it showed

In an outside test of what the drivers assume of their platforms, by a model, in 3 runs of 3. `free_image` and `rename_volume` were refused 40 s after QEMU had closed the drive (R6). Writable drives passed, probably since closing those flushes.

## Cause

`kelpie/src/node/sockets/socket.rs` waits for a process that was cut off for as long as it runs, and QEMU closes a read-only drive without reconnecting. Only the refusal was confirmed.

## Fix to try

No fix has been tried. Have the plugin ask that VM's monitor whether it still has the socket, as it does for growth, and force the detach if not.
