# Bug 780: health is `ok` in the moments before a node is marked down for its drive

Status: fixed.

## How it showed

The swarm found it, in seeds 2390 and 3671 at dd48a2c. A slow drive had just been mended, with a write still under way. Health was `ok`, its node was marked down 0.6 s and 0.06 s later, and the check that follows an `ok` found that node's copies behind.

## Cause

A node asks to be marked down when two looks in a row, 4 s apart, find a write that has taken 4 s. Between them it knew of the stall and reported nothing. So `recovery watch` could let an operator stop the next host just then.

## Fix

After the first such look, a node reports a problem for as long as a write from before that look is still under way (`node/drive_watch.rs`). A node that was only paused finishes its writes at once, and so reports one only for a moment, if at all. Two pauses are [bug 781](781-paused-node-blamed-for-its-drive.md).

## Cost

Health leaves `ok` up to 4 s sooner for a stalled drive, and for a write that takes over 4 s and then ends. Before the first look it can still be `ok`: for 8 s of a busy node's stall, and up to 28 s of an idle one's.

## Tests

`health_is_not_ok_just_before_a_node_is_marked_down_for_its_drive` fails without the fix. Both seeds pass with it, though it may shift them.

## Attack

Five real nodes at 0f0de70, one with its folder on an ext4 loop device, which `fsfreeze` stalled. `status` was asked some 8,000 times. **The fix held for stalled drives. A busy node that was only paused can still be blamed for its drive.**

| Fault | Times | Result |
|---|--:|---|
| Frozen, with no guests | 4 | The last `ok` came 4.1 s before the node was down. Without the fix it came 0.07 to 0.15 s before, in 3 of 3. |
| Frozen, under writes | 5 | The last `ok` came over 8 s before. That shows nothing of the fix: without it, incomplete copies end the `ok` too. |
| Thawed within 3 s of the report | 6 | The report ended at once, and the node stayed up. |
| Frozen for 4 to 7.5 s again and again, for 25 s | 2 | Reported in both, and marked down in one. |
| Six writers of 1 MiB and eight busy loops, with the cluster on two cores | 4 | Always `ok`, within 0.4 s. |
| Paused for 4 to 7 s: once or twice under light writes, or once under heavy ones | 14 | No drive was reported. |
| Paused twice, at most 1 s apart, under heavy writes | 11 | The drive was reported in 2. |

- In one of those two, a single `status` had "a write overdue", just as the first pause ended. So "reports none" above is too strong: by reading, a report can be made before the write's end has been seen. The node was down for its pause then anyway.
- In the other, the node asked to be marked down, and for 4 s `status` said that "its drive has stalled". By reading, each pause gave one look a stalled write. That is older than the fix: dd48a2c did it in 3 of 8. It ends by itself, and is left as it is.

With a frozen drive, `status` took at most 0.05 s. With a paused node it takes 1.9 s and more, as it did before the fix, and once it took 2.001 s on busy cores, counting the command's start.
An idle node's frozen drive left health `ok` for up to 21 s, since it is probed only every 24 s. That is longer than "Cost" suggests, which counts from a write.

No write failed. These runs didn't read the data back, and tried neither a second drive of a node nor one that is merely slow.
