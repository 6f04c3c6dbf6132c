# Bug 500: after `accept-loss`, adding a lost host's drive destroys the data that had survived

Status: fixed.

## How it showed

A tester of the operator's tools found it, on real processes. Three of five hosts were given up, and 11 of a disk's 12 blocks could be read. One lost host's drive was then added to a survivor, as the runbook allows. All 12 became errors on every copy.

## Cause

It is [bug 18](18-returning-hosts-replace-blocks.md) by another door. Only a data directory could be marked for screening. A drive was served at once, and recovery merged the lost records' blocks over those that the disk named.

## What was tried

The first fix let a node serve any drive that it had listed all along. A review **broke** that with a *survivor's* drive that had lost records' blocks, and was away during `accept-loss`. On eight hosts, blocks that had read well became errors when it came back:

- It stayed listed, as `missing`. `accept-loss` waits for nodes, and not for their drives.
- A blank drive stood at its path meanwhile. The list knows paths, and not drives.
- It was the data directory's own store, removed by force and later added. That has no label.

The second set aside every drive that had missed a loss, and screened it at its node's next start. It failed twice in the simulator, and was dropped. A saved write on a stalled drive was lost to an `accept-loss` of two hosts, which salvages nothing.
And when three survivors each took a lost host's drive and restarted, 17 of 20 slots became errors, since the mover unites a node's copies before they are screened.

## Fix

A drive's label says how many losses had been accepted when it last served, and the list of drives says that of a data directory's store that was removed. Before a drive that has missed one serves, whether it was opened or had stalled,
the keepers of each disk that it has copies of are asked for their salvages. If one came later, only a node that starts with the drive and screens its copies may serve it (`drives/strays.rs`). `drive add` and `drive list` point to the runbook.

A hanging drive must answer a write before its label moves on. A node that hears of its own removal leaves its labels alone. A screening brings the labels up to date before it removes its marker.

## Cost

Format: the label and the list of drives. A drive that missed a loss stays out until its disks' logs answer. One that missed a salvage of any of its disks needs a new node, or `--rejoin` on a host that was given up, even if it has no lost record's block.
So do the drives of a survivor that dies after the loss is accepted, and before it has written their labels. Such a drive is listed by `drive add`, which then fails, and must be removed before the new node's screening can end.

## Tests

In `salvage::stray_drives`, the four tests `a_survivors_drive_…_is_refused` lost blocks with the first fix, and `a_data_directorys_store_that_missed_a_loss_is_not_added_again` failed too. The two of `a_lost_hosts_drive_…` are the original case.
All that use a `--drive` follow the advice, and read every slot. The controls are `a_drive_that_has_served_since_a_salvage_can_be_added_to_another_node`, `a_new_node_that_is_killed_as_its_screening_ends_still_serves_its_drive`, and those in `copies::hidden_drives`.

On eight real processes, each of the review's three ways turned every block that had read well into an error with the first fix. With this one no block changed, before or after the advice was followed.

## Attack

A tester reran the three ways on eight real processes. Each drive was refused, and no block changed, before or after the advice was followed.
Survivors' drives were not taken for strays after an `accept-loss` on full drives and a restart, or when the survivors were killed as soon as the command returned. Each case was run once, and nothing was found.

A stalled drive wasn't tried. Three gaps that had only been read were later shown, and are bugs [660](660-stray-beside-a-survivors-drive.md), [661](661-stalled-data-store-misses-a-salvage.md) and [662](662-survivors-spread-lost-blocks.md). The test of a lost host's drive now expects it to be listed and set aside, where it expected the command to fail. It still checks the advice, and every slot.
