# Bug 40: a VM that reaches its export over TCP can read and write other customers' disks

Status: fixed.

## How it showed

Through the port that the guide gave to a VM, a client listed every disk, read the snapshot of a reserved one, and overwrote one that wasn't reserved. TLS didn't help, since a key isn't tied to a disk.

## Cause

There was one kind of NBD listener, and it served bare names beside reserved exports.

## Fix

`--vm-nbd` (`vm-nbd` in the configuration) is a listener that lists nothing, and opens or describes only reserved exports. Any other name gets
the same refusal, whether or not there is such a disk. The guide and the packaged file send VMs there or to a socket of their own, and call `--nbd` and `--vhost-dir` the tools' ways in.
`scripts/demo-vm` uses a socket of its own, for which `kelpie up` gives each node a `--socket-dir`. `--nbd` means what it did, so an operator who has VMs on it must move them.

## Cost

One more flag. A VM gets a snapshot by way of a reserved clone.

## Tests

`the_port_for_vms_lists_nothing_and_opens_only_reserved_exports`, which fails if that listener is given the tools' scope. The original case, pointed at the new port, lists, reads and writes nothing.

## Attack

A review read each option of the handshake at the new port. All go through one check of the name, and no disk's name can pass it. Nothing was run.
