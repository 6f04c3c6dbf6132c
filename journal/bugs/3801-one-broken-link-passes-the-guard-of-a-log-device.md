# Bug 3801: one broken link lets a running VM's disk be taken from a node without its log device

Status: open.

Harm: stop.

Known issue: If the node that is asked can't hear a node whose log device is dead, `disk detach --if-down` and `member remove --yes` take that one for stopped, and its running VMs lose their disks. No data is lost. No test repeats it.

## How it showed

In [an outside test](../pairs-of-faults.md), n5's log device was dead, and n1 dropped n5's packets. Its guest was served throughout. `disk detach --if-down` at n1 exited 0, in both of two runs, and the guest got errors. `member remove n5 --yes` succeeded too, and stopped the node. Both are refused while the link works, and so is the detach of a node that is up behind the same broken link.

The refusal of the detach also says that n5 "is up", and to wait until it is marked down, while the status says that it is down.

## Cause

By reading: `check_is_down` goes by one ping from the node that was asked, and a removal by whether that node gets a report.
