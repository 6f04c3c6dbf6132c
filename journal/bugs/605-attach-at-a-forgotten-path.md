# Bug 605: a node that has yet to recall a VM's socket lets another disk be attached at its path

Status: open.

Known issue: if a node has lost both its data folder and the notes beside its sockets, or has old copies of both, then until it has heard from a VM's disk it accepts a `disk attach` or `disk migrate` of another disk at that VM's path. The VM then gets the other disk. Never give two disks one path.

## How it showed

A review of [bug 600](600-two-logs-name-one-path.md)'s fix found it, and the simulator showed it. It takes an operator's mistake, which the node would otherwise refuse, usually in the first seconds after its start.

## Cause

Only a disk's own log says which path it has, and the node checks a path against the logs that it has heard.

## What was tried

Bug 600's fix makes the node hear every log before it brings back a path that it doesn't remember, and refuses a path that any log has been heard to name. Commands don't wait for the other logs.

Thought about only: *making them wait too.* A node can't tell whether its list is stale, so after any restart one stopped disk would block every attach with a socket there. And *listing paths in the catalog,* which would let the check ask it instead. That looks like the right fix.

## Cost

None.

## Tests

`a_node_that_has_yet_to_recall_a_path_gives_it_to_no_other_disk` is expected to fail.
