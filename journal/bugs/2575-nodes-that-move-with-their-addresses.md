# Bug 2575: nodes that move to one machine with their IP addresses count as separate hosts behind `ok`

Status: fixed.

## How it showed

By reading, while [bug 2573](2573-moved-nodes-keep-their-hosts.md) was being fixed. It then repeated in the simulator.

## Cause

Since [bug 2081](2081-hostname-moves-a-member.md), a node without `host` keeps its host while it keeps its IP address. Machines that all boot as `localhost` look just like nodes that have been gathered on one. `status` warned, but health was `ok`.

## Fix

Health isn't `ok` while two members of different hosts have one hostname, and `status` says which `host` to set in either case. They serve meanwhile, which keeps bug 2081 fixed. In the first draft the problem also held back the all-clear, so `status` said for ever that disks were being looked over.

These were only thought through:

| Option | Why not |
|---|---|
| Any changed hostname is a problem | It needs no comparison of nodes, but a fleet that is merely renamed would be `degraded` until each host had been edited. |
| Take the new hostname unless a member has it | Hosts that boot together all see it free, and stop the cluster again. |
| A new field or call for the hostname | A report's layout must stay that of format 10, and a second call can go unanswered. So it is read from the node's warning, by the function that writes that. |

It costs `degraded` health on separate machines that boot under one hostname, until that or `host` is put right.

## Tests

`advice::setting_the_host` finds health `ok` without the fix, and follows the advice. `members_that_boot_under_one_hostname_keep_their_hosts` awaited `ok` of three nodes that really are on one machine. It now requires this to be the only problem, and `ok` after the advice.
