# Bug 500: after `accept-loss`, adding a lost host's drive destroys the data that had survived

Status: fixed.

## How it showed

A tester of the operator's tools found it, on real processes. Three of five hosts were given up, and 11 of a disk's 12 blocks could be read. One lost host's drive was then added to a survivor, as the runbook allows. All 12 became errors on every copy.

## Cause

It is [bug 18](18-returning-hosts-replace-blocks.md) by another door. Only a data directory could be marked for screening. A drive was served at once, and recovery merged the lost records' blocks over those that the disk named.

## Fix

A drive's label says which node served it last, and how many losses had been accepted by then (`drives/strays.rs`). One that has missed a loss is served only by a node that has listed it all along, since the salvage waited for that,
or by one that starts with it and screens its copies. `drive add` refuses it, and in a node's settings it is `missing`. Both say how to bring it back.

## Cost

Format: the label. Such a drive needs a new node, or `--rejoin` on its own host. One that was drained and removed before the loss has to be emptied before it is added again.

## Tests

In `salvage::stray_drives`, `a_lost_hosts_drive_is_not_added_after_a_salvage_but_a_new_node_can_take_it` and `a_lost_hosts_drive_is_not_served_in_the_place_of_a_survivors_own` failed without the fix. Both follow the advice, and read every slot.
`a_drive_that_has_served_since_a_salvage_can_be_added_to_another_node` is the control. The original case now has its `drive add` refused, and reads what it did before.

## Attack

A review ran the original case on real processes: `drive add` refuses the drive, and no block changes. It then **broke the fix** with a *survivor's* drive that had lost records' blocks, and was away during `accept-loss`.
On eight hosts, blocks that had read well became errors when it came back, in two runs of two for each of three ways:

- It stayed listed, as `missing`. `is_stray` assumes that a salvage waits for such a drive, but `accept-loss` waits only for nodes.
- A blank drive stood at its path meanwhile. The list knows paths, and not drives.
- It was the data directory's own store, removed by force and later added. That has no such label.

No block changed if the drive stayed away, or was a `--drive` that had been removed, which is refused. Screening, and the refusal of other drives, were only read.
