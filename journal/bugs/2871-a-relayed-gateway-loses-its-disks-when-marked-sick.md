# Bug 2871: a gateway that is served by way of others loses its disks when it is marked sick

Status: fixed.

## How it showed

In an outside test of partial cuts, on five nodes. With three of a gateway's four links losing large packets, its guest was served for about 17 s, and then got only errors. Links that lost everything gave no error.

## Cause

The mark was taken to mean that the node can't write. A keeper adopted its log (`log/keeper/orphans.rs`), and the node could take none back (`log/takeover.rs`), even if its data got through by a relay.

## Fix

Both ends now try. A sick node may take a disk's log once a large echo has come back from most of its keepers, by any way. A keeper leaves the log to a sick writer for 10 s after such an echo of its own.
A sick node still takes no shard, and still gives its disk up to a node that asks for it.

With one sound link among five or nine nodes, a guest's longest wait was 5.6 to 12.7 s in six worlds, seemingly while the relay was first sought. The worst was 19.2 s before searches in vain were made to draw more relays.

An earlier try let a sick node take any log, unchecked. A node that really couldn't write then kept its disk from a sound one.

## Tests

`partial_cuts::a_gateway_that_is_served_by_way_of_others_keeps_its_disk_when_it_is_marked_sick`, which was expected to fail. `a_sick_gateway_with_one_sound_link_reads_and_writes_and_gives_way_to_a_forced_attach` goes on until the node is out.
`sickness::the_disks_of_a_gateway_that_takes_no_data_are_repaired_and_can_move`, which the earlier try failed, is unchanged.
