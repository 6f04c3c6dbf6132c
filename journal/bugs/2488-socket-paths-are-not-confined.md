# Bug 2488: a token's prefix doesn't confine the paths of its sockets

Status: partly fixed.

Harm: security.

Known issue: A token with a prefix can attach its own disk at any free socket path that isn't called `NAME.kelpie`, and so have another customer's `attach` there refused. Name sockets that way, as libvirt's are, and never start a VM whose `attach` failed.

## How it showed

[A comparison of the documents](../documents-and-promises.md), against X1. A test confirmed that such a token could attach its disk at the path of another customer's stopped libvirt domain.

## Cause

A domain's paths are free while it is stopped, and at every node to which it might migrate. The first to ask got them.

## Fix

A socket called `NAME.kelpie` asks for the disk `NAME`, so it is refused to a token whose prefix `NAME` lacks. That goes for an attach, a migration and a domain's arrival, and for snapshots. It covers every socket of libvirt's hook.
A VM that is run by hand keeps its reservation, and so its path, while it is stopped.

## What is left, and why

A path such as `vm7/vda.sock` that nobody has attached says nothing of whose it is. Its rightful customer's first `attach` and a squatter's are the same request to the same state, so a node must take both or neither.

Taking neither, by requiring the prefix in the folder's or the file's name, was weighed and not built. Release 0.2.0 allows any name, and three scripts that an outside test wrote from its manual use such paths. Their users' VMs would stop starting at an upgrade.

The squatter gets nothing of the other disk. The operator's refusal names the disk that is in the way, and `disk detach` frees the path.

## Cost

Such a token can't give its disk a socket that is named after a disk beyond its prefix.

## Tests

`tenants::a_tenant_cannot_take_the_path_of_anothers_stopped_vm` failed without the fix. Its case of an arrival was added afterwards.
`tenants::nor_one_that_names_no_disk_and_is_yet_to_be_attached` is expected to fail.
