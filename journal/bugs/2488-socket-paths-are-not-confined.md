# Bug 2488: a token's prefix doesn't confine the paths of its sockets

Status: fixed.

## How it showed

[A comparison of the documents](../documents-and-promises.md), against X1. A test confirmed that such a token could attach its disk at the path of another customer's stopped libvirt domain.

## Cause

A domain's paths are free while it is stopped, and at every node to which it might migrate. The first to ask got them.

## Fix

A socket called `NAME.kelpie` asks for the disk `NAME`, so it is refused to a token whose prefix `NAME` lacks. That goes for an attach, a migration and a domain's arrival, and for snapshots. It covers every socket of libvirt's hook.
A VM that is run by hand keeps its reservation, and so its path, while it is stopped.

A path such as `vm7/vda.sock` says nothing of whose it is: its rightful customer's first `attach` and a squatter's are the same request. Release 0.3.0 took both, and 0.4.0 takes neither.
Every path now has one name that says whose it is: `NAME` for `NAME.kelpie`, or else its folder's within the socket directory, or else its own. That must begin with the token's prefix. The socket's node checks it, after following links.

| Also weighed, and not built | |
|---|---|
| Allow only `NAME.kelpie` | It would make libvirt's hook take over domains that are managed by hand. |
| Accept the prefix on either the file or its folder | A path would have two claimants. The prefix `vd` would own every customer's `vda.sock`. |

## Cost

Such a token needs its prefix in any new path. A path that its disk has already stays, and `attach` can be repeated there.

## Tests

`tenants::a_tenant_cannot_take_the_path_of_anothers_stopped_vm` failed without the first fix. `tenants::nor_one_that_names_no_disk_and_is_yet_to_be_attached` was the expected failure.
