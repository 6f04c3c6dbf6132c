# Bug 3842: disks that were taken one by one have the same `run`

Status: fixed.

## How it showed

With right clocks and no fault. A stopped VM that has no label has its disks taken at different moments, but their runs had the same period, serial and count. If the VM ran in between, restoring by the manual gave a mixed pair: 3 of 13 in an outside test. No release had it.

## Fix

It is [bug 3841](3841-one-run-taken-twice.md)'s kind. A run has `vm`, a hash of its disks, which is in its snapshots' name too. So two VMs' snapshots never pass for one run, however their disks are regrouped. The same test covers it.
