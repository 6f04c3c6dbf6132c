# Bug 2333: after a surge on slow drives, writes fail that had time to be served

Status: fixed.

## How it showed

In the simulator, while looking for the uneven waits of [bug 1582](1582-a-fleet-falls-behind.md). The mean wait was 12 s, and hundreds of writes failed after 25. Once their memory had filled, some gateways answered nothing for 12 s.

## Cause

Memory is freed only when a checkpoint ends. A gateway's checkpoints took turns by bytes, so they all ended together, as late as could be.

## Fix

While guests wait for memory, write-back goes in the order in which it came. A small checkpoint can then wait behind a large one.

These are six nodes with drives of 12 MiB/s, under 6,144 writes at once for 50 s. Each figure is one seed.

| Rule | Failed writes, 4 disks a gateway | 16 disks | MB/s |
|---|--:|--:|--:|
| turns by bytes | 601; 0 | 671 | 11.2 to 11.8 |
| a wider window, the longer a disk's writes have waited | 482 | | 11.2 |
| that, and more memory likewise | 394 | 1,953 | 10.8 to 11.8 |
| that, with a tenth of the allowance for writes that haven't waited | 0 | | 11.8 |
| half of the allowance paced by the checkpoint's progress | 390 | | 11.6 |
| **in order of arrival** | 0; 0 | 0; 0 | 12.3 to 12.8 |
| in order of arrival, with the wider window | 0 | 3 | 12.6 to 12.8 |

We had expected priority by age to be the cure. It helps only with memory held back for it, which would take away the room that hides a frozen holder.

## Tests

`overload::a_surge_that_fills_every_gateways_memory_at_once_fails_no_write`. Its first form had shorter queues, and passed without the fix. With its present load, 560 writes failed without it, and none in four seeds with it.
