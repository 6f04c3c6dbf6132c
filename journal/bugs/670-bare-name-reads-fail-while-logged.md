# Bug 670: a vhost-user device with a bare name has its reads failed while its pages are logged

Status: fixed.

## How it showed

Three scenarios of the audit had their reads failed. Its front end logs pages on the socket of a disk's bare name, which a real QEMU doesn't, since migration isn't offered there. It was new with [bug 362](362-suspended-guest-lacks-pages.md)'s fix. No data was lost or wrong.

## Cause

A read into memory that is being logged waits for a record of the copy, and fails if that is refused. The log refuses it unless the disk is reserved at that node.

## Fix

A device with a bare name needs no such record (`gateway/remote.rs`, 802951ce). Only a reservation has a destination that the record could warn.

## Cost

None.

## Tests

`a_device_with_a_bare_name_may_read_while_its_pages_are_logged` fails without the fix, with `ExportEnded`. The audit was run again, as [bug 362's page](362-suspended-guest-lacks-pages.md#attack) records.

## Attack

A tester found no way to bring a real QEMU 7.2 here. It refused to save a VM with a bare name, whose reads stayed right. `calc-dirty-rate` with a bitmap might log pages without a migration, but crashes an emulated QEMU even without a disk, and KVM wasn't at hand.
By reading, a reserved disk still needs the record, and its bare name is still refused.
