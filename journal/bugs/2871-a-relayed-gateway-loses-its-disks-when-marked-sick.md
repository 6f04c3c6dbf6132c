# Bug 2871: a gateway that is served by way of others loses its disks when it is marked sick

Status: open.

Harm: error.

Known issue: If most of a gateway's links lose TCP or large packets, its guests get errors once it is marked down as sick, although a way round exists. With five nodes, two such links and a third host's reboot are enough. Mend the links, or start the VMs elsewhere.

## How it showed

In an outside test of partial cuts, on five nodes. With three of a gateway's four links losing large packets, its guest was served for about 17 s, and then got only errors. Links that lost everything gave no error.

## Cause

The mark is taken to mean that the node can't write. A keeper adopts its log (`log/keeper/orphans.rs`), and the node may take none back (`log/takeover.rs`), even if its data gets through by a relay.

## What was tried

Letting a sick node take logs. This bug's test then has no error, but `sickness::the_disks_of_a_gateway_that_takes_no_data_are_repaired_and_can_move` fails: a node that really can't write keeps its disk from a sound one. So that was undone.

Only thought about: letting it take a log once a large echo has reached most keepers by some way.

## Tests

`partial_cuts::a_gateway_that_is_served_by_way_of_others_keeps_its_disk_when_it_is_marked_sick` is expected to fail.
