# Bug 3707: `scripts/starve busy-gateway` misses its longest wait

Status: open.

Harm: error.

Known issue: **Overload.** A gateway that is offered three times what it can carry loses about 40% of its throughput, and its longest wait can be just over ten times the mean. Cap busy disks with `kelpie disk limit`, or move VMs away. No test repeats it.

## How it showed

In one run at 808a89dd, on eight cores of a quiet VM, beside three other scenarios on theirs. The mean wait was 166 ms and the longest 1,662, so the script exited 1. The gateway carried 25,900 a second before the overload, and 14,700 during it.
There was no error, and the quiet disks' p99 was 26 ms. It wasn't run again.

## Cause

Not traced. [Taking turns](../taking-turns.md) is known to cost a fifth of the overloaded rate in this scenario.
