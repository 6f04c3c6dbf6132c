# Bug 85: under libvirt 9.0, an idle NBD guest pauses long after its node's restart

Status: open.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** Under libvirt before 9.2, as on Debian 12, an NBD guest that is idle while its node restarts pauses at its next request, however much later that is. Its first `virsh migrate` also fails. Run `virsh resume`. To avoid it, use vhost-user, or migrate the VM away before the restart.

## How it showed

With the guide's XML, a VM was still `running` 20 s after health was `ok` again, and stopped at its next read. An operator who resumes paused VMs after the restart misses it.

## Cause

QEMU reads from its NBD socket only while it awaits a reply, so an idle one doesn't see the hang-up. Its next request finds the connection broken. Without `reconnect-delay`, which that libvirt can't set,
QEMU fails that request instead of sending it again.

## What was tried

No fix. The guide and the runbook now say what happens. The node has no way to wake an idle client. It would have to hand its connections on to its next process, or the guide
would have to give QEMU the disk behind libvirt's back, with `<qemu:commandline>`.

QEMU 10.0.2's driver, from bookworm-backports, fails the same test. By 7.2's source, a request is sent again only in the state that a non-zero `reconnect-delay` gives (`nbd_client_will_reconnect`), so nothing that the node could send before it exits would help.

## Cost

None.

## Tests

`an_idle_qemu_as_older_libvirts_start_it_never_notices_its_nodes_restart` runs QEMU's NBD driver without `reconnect-delay`, and is expected to fail. Its control sets that option. Neither uses libvirt itself.
