# Bug 2625: a host that a migration didn't reach can take the disk during a later one

Status: fixed.

## How it showed

An outside test of VMs. A migration from A to B was cancelled. During one from A to C, B's token repeated its call, got the part, and read the disk. C's migration failed.

## Cause

The source agrees if its libvirt is sending the domain away, and the asker knows the run's id. That id lasts for as long as the QEMU does, and B was told it.

## Fix

The source can't be made to know better. `virsh domjobinfo` doesn't say where a domain is going, and unless a migration is peer to peer, libvirtd itself isn't told until the destination has started. No hook runs at a source, so nothing can give the run a new id.

But the token calls B's node, which has the cluster's secret, and can see its own host. It now answers a `vm-host` token only while its own libvirt is receiving that domain. The hook shows that by holding a lock on a file beside the domain's first socket, with the UUID in it.
Only root and the node can make a file there. Root on B could always read the secret, so no token was ever a guard against it.

| Also weighed, and not built | |
|---|---|
| Refuse a host that has asked before | It refuses every second try, and lets in a host that didn't ask the first time. |
| Have a `kelpie` command grant the parts, and then run `virsh` | It ends a bare `virsh migrate`. |
| Have B's node ask its libvirt | libvirt is waiting for the hook, which is waiting for the node. |

## Cost

The hook of 0.3.0 makes no such file. With a `vm-host` token, it can't receive a domain at a node of 0.4.0. With the secret, which is the default, it can.

## Tests

`a_host_that_knows_a_runs_id_gets_nothing_while_the_domain_is_sent_to_another` was the expected failure. `a_hosts_token_gets_a_disk_only_if_its_source_or_a_manager_agrees` has a real migration with a token.
