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

Since then bare names have [gone](../disk-urls.md), so every port is of that kind, and `--vm-nbd` is another name for `--nbd`.

## Cost

One more flag. A VM gets a snapshot by way of a reserved clone.

## Tests

`a_bare_name_is_refused_with_the_new_usage_at_every_port_and_none_is_listed`, which fails if that listener is given the tools' scope. The original case, pointed at the new port, lists, reads and writes nothing.

## Attack

A review read each option of the handshake at the new port. All go through one check of the name, and no disk's name can pass it. Nothing was run.
