# Bug 2863: an older image was restored with the last save's XML, or after an edit that Kelpie advised

Status: fixed.

## How it showed

An outside test of the fix for [bug 2642](2642-save-before-the-runs-id.md) restored an NBD domain over newer data in two ways:

- `virsh restore --xml` of an earlier run's image, with the XML of the last save.
- `virsh save-image-edit` of an unlisted snapshot's memory, after a disk had been renamed. The refusal of [bug 2842](2842-restore-after-a-rename-names-no-way-out.md) advised that edit.

## Cause

The hook took the run's id from the XML that it was given, and passed over any open image with another id, as some other domain's. And an edit gives a file a new time, which was all that showed it to be older than the last save.

## Fix

An image that libvirt has open, with this domain's UUID and without that id, is a reason to refuse. And a restore that finds a disk gone first says whether the image is an older one.

If the older file itself is rewritten, by `save-image-define` or an edit that Kelpie didn't advise, nothing is left to tell it by. That is [bug 1995](1995-older-image-passes.md).

## Cost

An outside test of the fix found a good save that is now refused: one made by `virsh save --xml` with XML that lacks `kelpie:run`, and restored with `--xml` that has it. Nothing tells that image from an older one. `save-image-define` with the live XML lets it through.

## Tests

Release 0.4.0 [deleted the records of saves](../restores-and-second-parts.md), and with them this fix and its cost. `only_the_last_save_is_served_on_any_host_and_whatever_its_xml` gives an older image the last save's XML.
