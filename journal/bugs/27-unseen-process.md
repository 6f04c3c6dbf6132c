# Bug 27: a node that can't see its clients in /proc gives a replaced VM its successor's disk

Status: fixed.

## How it showed

With `hidepid=2`, or with the node in a PID namespace, `attach --force` gave a socket's path to a new VM. The old process
reconnected there, read the new VM's data, and overwrote its saved write. Nothing was logged.

## Cause

A client that wasn't in /proc had no identity, and so passed as a new process. The note beside the socket also took "not in /proc"
for "has exited", so a node that restarted with less sight than before forgot the processes that it had bound. A note that
couldn't be opened or read was taken for none.

## Fix

Two processes now count as different, and one as having exited, only on proof (`node/sockets/process.rs`).

- Under `hidepid` the socket's credentials still give the id, and signal 0 says whether that id is in use. An id that is used again is taken for the old process.
- Ids and start times are compared only in the namespaces in which they were seen.
- A client without an id may be any process. It is bound to its export for good, and no `detach` releases it. While the note has such a client, or when one
  connects, a later reservation at that path is served only to a client that gives the export's name.
- A note that can't be read keeps its path from being served.

A client is never refused on account of the export that is being served, so a VM on a path of its own can always reconnect.

## Cost

A node in a container needs a new path for each reservation, or an operator who removes the note; its log says so. If a node moves into or out of a container while a
replaced process is noted at a path, the present VM is refused there too, since nothing tells the two apart. The note's format changed, and an older one that names a process is ignored.

## Tests

In `crates/host/kelpie/tests/cluster/sockets.rs`: `a_replaced_process_that_proc_hides_gets_no_later_reservation`,
`a_replaced_process_outside_the_nodes_container_gets_no_later_reservation` and `a_replaced_process_stays_refused_when_its_node_restarts_with_another_view_of_it`.
All three failed without the fix. In the original case the old process is now refused, and the new VM's write is intact.

## Attack

A review read the rule for reused ids and namespaces, a reboot of the host, and clients with no id, and found no way round it. Nothing was run. It suspected that a full filesystem could tear the note, which is [bug 298](298-full-filesystem-tears-a-note.md).
