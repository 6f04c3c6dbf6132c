# Bug 2625: a host that a migration didn't reach can take the disk during a later one

Status: open.

Harm: security.

Known issue: After a migration is called off, its destination's `vm-host` token can take that VM's disks while the VM migrates to another host. If that host may be hostile, revoke its token.

## How it showed

An outside test of VMs. A migration from A to B was cancelled. During one from A to C, B's token repeated its call, got the part, and read the disk. C's migration failed.

## Cause

The source agrees if its libvirt is sending the domain away, and the asker knows the run's id. That id lasts for as long as the QEMU does, and B was told it.

## Why it stays

The node asks `virsh domjobinfo`, which doesn't say where the domain is going, and the hook isn't called at the source when a migration begins or is cancelled. So nothing is there to give the run a new id. Refusing a host that has asked before would refuse every second try. Nothing was built.

B could read the whole disk during its own migration, so what it gains is the later writes, and a way to spoil the migration.

## Tests

`libvirt::arrivals::a_host_that_knows_a_runs_id_gets_nothing_while_the_domain_is_sent_to_another` is expected to fail.
