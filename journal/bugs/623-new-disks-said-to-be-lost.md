# Bug 623: `member remove` says that disks would be lost, if they are created while it runs

Status: partly fixed.

Known issue: if disks are being created or cloned while a dead node is removed, and that node and those that may have lost copies, as after a restart, make three hosts, `member remove` can be refused because a new disk is said to lose its last copies. Nothing is lost. Repeat it once the creates have stopped.

## How it showed

A tester created a disk every 0.5 s on six hosts, of which one was dead and two had been restarted since. Removing the dead one was refused, because the three newest disks were said to lose their only copies.

## Cause

The members say what they keep, the dead one is awaited for 1.5 s, and only then is the catalog listed. A disk that was created meanwhile seemed to have lost its log.

## Fix

If a listed disk has no log, the members and the catalog are asked once more (`node/src/stakes/mod.rs`). A disk that both listings have, and nobody keeps, is lost. One that only the second has, and nobody kept yet, is passed over, like one that is created a moment later.

## What is left

A create that is half done still counts as a loss, as [the attack](#attack) showed. No fix for that has been tried. The mistake is on the safe side.

## Cost

In that case the question takes up to twice as long before disks are examined.

## Tests

`a_disk_that_is_created_while_a_dead_node_is_awaited_is_not_at_stake` fails without the fix.
The original case was run again, and the first removal succeeded.
`a_disk_whose_creation_is_half_done_is_not_at_stake` is expected to fail. It first asks with no creates, and that answer is right.

## Attack

A tester ran six nodes, of which one was silent and two had been restarted, and **the false refusal still shows**. With three clients creating disks, three removals in a row were refused, in two runs of two, for disks that mostly had no name yet.
With a create every 0.5 s it was 1 question of 14, and with none 0 of 14. Clones do it too. Nothing was lost, and the removal went ahead once the creates had stopped.
By reading, a create that is half done has keepers but no checkpoint. So it counts as having a log, nobody is asked again, and `examine_all` says that it loses data.
