# Bug 3801: one broken link lets a running VM's disk be taken from a node without its log device

Status: fixed.

## How it showed

In [an outside test](../pairs-of-faults.md), n5's log device was dead, and n1 dropped n5's packets. Its guest was served throughout. `disk detach --if-down` at n1 exited 0, in both of two runs, and the guest got errors. `member remove n5 --yes` succeeded too, and stopped the node. Both are refused while the link works, and so is the detach of a node that is up behind the same broken link.

The refusal of the detach also says that n5 "is up", and to wait until it is marked down, while the status says that it is down.

## Cause

`check_is_down` went by one ping from the node that was asked, and a removal by whether that node got a report. Both take the usual way, and no detour is looked for to a single node that is down. `accept-loss` had the same hole.

## Fix

All three now ask a silent node that is down for its drive by way of relays too (`runs_without_its_drive`). So they take a few seconds longer for one that has really stopped. It is still only a guard against haste: a node that none of the relays reaches counts as stopped. The refusal's words now cover such a node.

## Tests

`log_devices::nor_by_a_node_that_cannot_hear_it`, with a device that dies and one that hangs.
