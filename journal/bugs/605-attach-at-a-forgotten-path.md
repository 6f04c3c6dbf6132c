# Bug 605: a node that has yet to recall a VM's socket lets another disk be attached at its path

Status: fixed.

## How it showed

A review of [bug 600](600-two-logs-name-one-path.md)'s fix found it, and the simulator showed it. A node had lost both its data folder and the notes beside its sockets, or had old copies of both.
Until it had heard from a VM's disk, it accepted a `disk attach` or `disk migrate` of another disk at that VM's path, and the VM then got the other disk.

## Cause

Only a disk's own log says which path it has, and the node checked a path against the logs that it had heard. It skipped even those if its stale list had the applicant at that path.

## Fix

Until a node has heard every disk that was reserved there when it started, a check of a path asks the catalog for those disks, and reads each log that hasn't yet named a socket (`check_unheard_logs` in `node/src/sockets.rs`).
It refuses if one names the path, however that is spelt, or if the catalog or a log doesn't answer. Only a disk that is already served at the path, on its log's word, is spared this.

The refusal names the disk. If that is stopped, it advises `disk detach --force`, which takes it off the catalog's listing, so the next check passes.

Listing paths in the catalog would refuse less. It was not built: it changes the catalog's records, and this rule doesn't.

The rule trusts the catalog to list every reserved disk. After an accepted loss it may not, which is bugs [663](663-path-of-a-nameless-disk.md) and [664](664-lost-listing-of-a-reservation.md).

## Cost

Availability. A node can't tell whether its list is stale, so this holds after every restart. While the catalog, or the log of any disk that is reserved at the node, has yet to answer, `attach` and `migrate` with a new socket there are refused, after up to 6 s.
A stopped disk has that effect until it is detached by force. Repeating an `attach` no longer brings a forgotten socket back before then. Sockets that the node remembers, and commands without a socket, are as before.

Each such check makes one query of the catalog and one of each unheard log. No format or protocol changed.

## Tests

`a_node_that_has_yet_to_recall_a_path_gives_it_to_no_other_disk` was the expected failure. It now also tries another spelling of the path, and a free path.
`a_restored_node_does_not_give_a_path_back_to_the_disk_that_once_had_it` has the stale list, and `a_stopped_disk_keeps_a_restarted_node_from_giving_out_paths_until_it_is_detached` follows the advice. All three failed without the fix.

## Attack

A tester started a real node six times with its folder and notes lost, and three times with old copies that gave the paths to other disks. In five of those starts two more nodes were paused.
Meanwhile four other disks kept asking for its four VMs' paths, by `attach`, `attach --force` and `migrate`, through a link, and for vhost-user with a doubled slash. Two of the VMs' parts were migrations' destinations.
All of some 3,800 commands exited 1, and no path served another disk. The programs from before the fix gave a path away at the first start.
Once, a path wasn't yet back 2 s after the cluster was healthy, and that run ended there. Later runs waited, for at most 0.2 s more.

The refusals for a stopped disk, and for a log or catalog that doesn't answer, were never drawn, and were only read. So was the changed test, which is stricter.
