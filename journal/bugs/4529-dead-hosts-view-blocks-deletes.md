# Bug 4529: while the host of an interrupted backup is down, a container's snapshot and volume can't be deleted

Status: open.

Harm: stop.

Known issue: **Proxmox, Kubernetes and OpenStack.** If a Proxmox host dies with a snapshot mapped, as during a container's backup, that snapshot and its volume can't be deleted while the host is away. Each attempt takes 50 s, and blames "too few nodes". Bring the host back. No test repeats it.

## How it showed

In an outside test of a hosting company's work, by a model, in 3 runs of 3, with stand-ins for Proxmox (S13, C20). Proxmox's backups use one name for that snapshot, so the container's later backups should fail too. That wasn't run.

## Cause

Read, and borne out by a control. `_delete_views` (`Access.pm`) runs `disk unmap --node` at the view's host, which only that host can do. `free_image` and `rename_volume` go through it too.

## Fix to try

No fix has been tried. Try `disk detach --if-down` first, as `_is_mapped_here` does.

The fixes of [bug 4363](4363-proxmox-view-can-be-written.md) and [bug 4364](4364-proxmox-repeat-strikes-the-next-volume.md) changed views and deletes. This hasn't been rerun since.
