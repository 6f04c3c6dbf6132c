# Bug 2840: a run's id that was copied with its XML lets an earlier run's save through

Status: fixed.

## How it showed

It was found by reading, in the work on [bug 2642](2642-save-before-the-runs-id.md), and then shown under libvirt. A domain's live XML was dumped while it had an id and no Kelpie disk. It was given an NBD disk, and had a managed save. The disk was written.
A second run was made from that XML, given the disk, and saved elsewhere. `virsh start` then restored the first run over the newer data.

## Cause

The hook does nothing for a run that begins with no Kelpie disk, so that run kept the id in its XML. Its save recorded the disks' versions under the first run's id.

## Fix

Each id that is drawn for a run is noted in `/run/kelpie-libvirt/ids` until that run ends. A save records an id only if it is there. A run with any other is like one with none, and is named by `disk attach` or at libvirtd's restart.

The cost is that a running NBD domain's save can't be restored if that folder has been removed, unless the run is named again first.

## Tests

Release 0.4.0 [deleted the records of saves](../restores-and-second-parts.md), and with them this fix and its tests. Those of [bug 1995](1995-older-image-passes.md) cover what took their place.
