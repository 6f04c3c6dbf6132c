# Bug 2841: stopped domains' snapshot sockets fill a node's limit

Status: open.

Harm: error.

Known issue: **Running, saving and migrating VMs.** libvirt's hook leaves a snapshot's socket open when its domain stops or migrates away. Once a node has 1,024 of those, a domain with a snapshot at a new path can't start or arrive there. Run `kelpie disk detach NAME@SNAP --node NODE`, as the refusal says.

## How it showed

It was found by reading. A test then filled a node's sockets, stopped a domain that had one, and started one with another path. That was refused until the `detach`.

## Cause

A snapshot's `detach` names no path, and closes each of its sockets that has no client. The hook doesn't send it, since that would close the sockets of domains that are just starting.

## Options

These were only thought about.

| Option | Against it |
|---|---|
| A `detach` of one path | It is the right fix, but needs a new call in the API and between nodes. A node that ignored a new field would close them all. |
| At the limit, the node closes a socket that has no client | One that was attached by hand is promised to stay. |

## Tests

`a_stopped_domains_snapshot_takes_none_of_its_nodes_sockets` is expected to fail. It also runs the way out.
