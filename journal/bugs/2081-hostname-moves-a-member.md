# Bug 2081: hosts that boot under one hostname stop the cluster

Status: partly fixed.

Harm: stop.

Known issue: **Hosts and drives.** If nodes advertise DNS names, have no `host` setting, and boot under one hostname, they count as one host, and writes stop if that leaves fewer than three. Set `host` on each.

## How it showed

An outside test of situations that other systems' users have met.

## Cause

A member keeps its name when its hostname changes, but takes the new hostname as its host. Three nodes on one host can't save a write.

## Fix

A node without `host` keeps the host that is listed for its name, as long as its IP address is the listed one too (`membership/host.rs`). `status` warns of it. If both the hostname and the address have changed, the folder is taken to be on another machine, which it may share, and it takes the hostname.

An earlier fix went by the folder's own entry, and was undone: an outside test renamed a machine with two nodes and emptied one, and the machine counted as two hosts, behind `ok`. An emptied node now inherits its name's host.
A node that is added to a renamed machine still takes the new hostname. Nothing tells that from a second machine, so health isn't `ok` until `host` is set.

**What is left** is a node that advertises a name. Keeping its host too [put all three copies on one machine](2573-moved-nodes-keep-their-hosts.md), since the epoch doesn't record what a name stood for.

## Cost

A machine that replaces another, under its node's name and address, has the old host until `host` is set. So do nodes that take their IP addresses with them to one machine, and [health isn't `ok`](2575-nodes-that-move-with-their-addresses.md) until then.

## Tests

`members_that_boot_under_one_hostname_keep_their_hosts` was this bug's expected failure. `a_renamed_machine_never_counts_as_two_hosts_behind_ok` has the case that undid the first fix, and follows the advice; it wasn't run without the fix.
`a_member_that_advertises_a_name_keeps_its_host_under_another_hostname` is expected to fail.
