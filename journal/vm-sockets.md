# A socket for each VM

**The problem.** The old guide put QEMU's user in the group `kelpie`, so that it could open the node's socket. That group could also read the cluster's secret, and
an outside tester deleted disks as that user. Making the secret private isn't enough: one socket served every disk, so any QEMU could read any other VM's.

**Chosen.** `disk attach --socket` or `--vhost` gives a reservation a socket that serves nothing else. Each VM runs as its own user, and its sockets are in a
set-group-ID folder that only it can enter. So the kernel keeps VMs apart, and the node needs no notion of users and no right to change owners. Those folders are under
`/var/lib`, since under `/run` a reboot would erase their permissions.

Thought about only: *a flag that names the socket's owner,* which needs a privileged node; and *the secret export name on the shared socket,* which other users can read from QEMU's command line.

Under real libvirt the first version of these steps failed, though they passed our test of permissions: on Debian only `libvirt-qemu` may enter `/var/lib/libvirt/qemu`. Joining its group
would open other domains' monitors, so the guide makes that one folder searchable instead. The same run showed that, over NBD, `error_policy='stop'` turns a restart of the node into a pause that `virsh resume` ends with no error in the guest.

**A path is not a token.** Over TCP, a replaced QEMU is refused because it gives an export name that has been ended. At a socket it gives none. So if its node dies, the VM is
started elsewhere and later moved back to the same path, the old QEMU, still reconnecting, looks just like the new one. A file beside the socket therefore notes each client's process and its export.
A process that the node's own exit cut off may return only to the same export. With that check removed, the replaced QEMU got the new reservation, and the new VM couldn't start, over both protocols.

That was too little. An outside test replaced a client while its node kept running, and the same process connected again and wrote to the new VM's disk, in 12 tries of 12. We had reasoned from QEMU, which
reconnects only when its connection breaks, but other clients do so after an error or a timeout of their own. Now every process stays bound to its export. It is released only if both sides agree that it is done: it left in good order, and the detach that
followed had no `--force`. Leaving isn't enough, since the operator may force out a client that is between two connections. Nor is a plain detach, which succeeds at just such a moment.

Thought about only: *refusing to reuse a path.* Domains' XML names the path, and the same one on every host. And *remembering every process for ever,* which would stop a running QEMU from having a disk unplugged and plugged in again.

The same file lets the node listen before it has joined its cluster, which is before systemd starts libvirt's VMs.

**Who may vouch for a vhost-user guest.** After a crash, a `writeback` reservation assumes that writes were lost, unless the front end says that its guest is waiting on none. A mark in QEMU's memory
knows that. But QEMU doesn't migrate the mark, so a blank one may mean a reboot, which should clear the errors, or a migration, which must not. The rings tell them apart: after a reset none has been used.
They start one by one, and the first may never have been used, so a guest that seems new is attached only at its first request. When a blank mark was simply taken for a reboot, a migrated guest's flush succeeded over lost writes.

**A wrong guess.** A migration over vhost-user hung for good, twice in two runs, when the destination's node was killed while its QEMU waited. We suspected our own deferred attach. But the node's log showed that QEMU had connected again
and sent no command. A paused guest on QEMU 7.2.22 hangs in the same way when `qemu-storage-daemon` is restarted under it, and a running one doesn't. So the test restarts the destination's node at those steps only over NBD, and the guide warns of it.
