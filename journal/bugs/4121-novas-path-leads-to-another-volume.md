# Bug 4121: after a rename, the path that Nova has kept leads to another volume

Status: fixed.

## How it showed

In [an outside test](../outside-drivers.md), two volumes were attached at one host. The first was renamed, and the second got its name. After a reboot, which the test plays by removing the devices, the driver mapped each under its present name. The first volume's path then read the second's data. No release had it.
By the same cause, one rename and a restart of the node would have left the path leading nowhere.

## Cause

A name was taken for an identity. A device's path is its disk's name, which the manual said could be changed. By its source, Nova keeps the path, and opens it at each start of the VM without asking Cinder.

## Fix

The driver maps a volume only under the name `volume-UUID`, so no path is ever two volumes'. Otherwise it refuses, and gives the command that renames it back. All else still follows the label.
Renaming it back unasked would move it out of a schedule or a token's prefix.

## Tests

`test_a_path_that_nova_has_kept_never_leads_to_another_volume`, with real devices in a guest.
