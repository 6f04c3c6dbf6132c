# Bug 2570: libvirt's hook refuses a domain's last save

Status: fixed.

## How it showed

An outside test of the fix for [bug 1995](1995-older-image-passes.md) found two ways. A listed snapshot's memory file couldn't be read at the save. Or a managed save of under 8 MiB was edited with `virsh managedsave-define`.

## Cause

An error on any snapshot's file dropped the save's whole record. And the hashed end of a small image took in libvirt's header and XML.

## Fix

The record names the files that couldn't be read, and a restore tries them again. Skipping them would have let their older memory through. One that is unreadable at the save, and is then moved, counts as an image that libvirt doesn't list.

The hash covers only what QEMU wrote.

## Tests

Release 0.4.0 [deleted the records of saves](../restores-and-second-parts.md), and with them this fix and its tests. Those of [bug 1995](1995-older-image-passes.md) cover what took their place.
