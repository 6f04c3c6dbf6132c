# Bug 2820: after a node joins another's host, three empty folders are all admitted

Status: fixed.

## How it showed

A tester suspected it from reading, and the simulator showed it. One of a block's three holders was restarted with the `host` of another. Before its copies had been spread, all three started on empty folders, and all were admitted.

## Cause

A third replacement is refused by counting hosts, and the two folders now had one. The fix of [bug 2600](2600-relabelled-host-hides-a-loss.md) listed the old host among the losses, but just as it lists a restart.

## Fix

A change of hosts is listed as "the former HOST", even when three hosts are listed already. No member has that host, so it shows that there was a change. From then until the next all-clear, each replaced folder counts as a host. No stored type changed.

Counting folders after any restart was only thought about. It would keep out the nodes of a second emptied host, where hosts have several.

## Cost

Between a change of hosts and the next `ok`, a third folder waits even if it shares no data with the other two, or is the same node's again. The ways out are the usual ones: mount the old folder, or remove it.

## Tests

`unmounted::a_third_empty_folder_waits_although_two_of_the_three_have_just_come_to_share_a_host` fails without the fix, and takes both ways out.
`folders_count_apart_from_a_change_of_hosts_until_the_all_clear` has a full list, and an old host that keeps a node.
