# Bug 4335: a new VM's user can read a deleted VM's snapshot, or write its disk

Status: fixed.

## How it showed

An outside test of clients, by a model, deleted a VM and its user, and added another as the manual says. That got the same group number, and read the first one's snapshot at its socket. If the node was down as the first stopped, it overwrote that one's disk.

## Cause

libvirt's hook gave a folder the domain's group, and never took it back. Snapshots' sockets stay after a stop, and so do reservations while the node is away.

## Fix

At `release`, with no need of the node, the hook gives the folder root's group, unless another running domain or any live client has a socket there. A host's crash has no `release`, so each start does the same for other domains' folders that have its own group.

A link in the folder, `.domain`, says which domain had it last. That one gets it back, with whatever it left. Any other is refused until those sockets have been detached. The link also tells the hook's folders from those of VMs that libvirt doesn't run, which look the same.

An outside test of this fix, by a model, started a domain twice at another's folder that had no link. libvirt follows the refusal with a `release`, which marked the folder as the refused domain's. Now a folder with no link is touched only if the domain's user is in its group.

Closing the sockets instead wasn't built. That needs the node, and a detach closes a snapshot's sockets for every domain that is just starting ([2841](2841-stopped-domains-keep-snapshot-sockets.md)).

Stopped domains that share a folder can no longer start beside each other's snapshots' sockets. A folder has no link until its domain has started or stopped under this release. After a crash, a new user whose VM has no Kelpie disk, so that no hook runs, can enter until the next domain of its group starts.

## Tests

`no_later_user_of_a_stopped_domains_group_reaches_the_sockets_that_it_left`, under a real libvirtd.

The first test on real nodes was seen to fail against the program of 0.4.0.
