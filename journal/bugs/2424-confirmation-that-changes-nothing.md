# Bug 2424: while a third empty folder waits, `status` gives advice that changes nothing

Status: fixed.

## How it showed

In the attack on [bug 710](710-three-unmounted-hosts.md). Among three hosts, `confirm-voter` was advised again however often it was run. And a host that had run unmounted was only told to mount, although its old folder lay under the mount point.

## Cause

Two seated voters and an emptied one need the operator's word for any decision. But the only one left to take is the admission, which is refused for another reason.

## Fix

The word isn't asked for if it would seat nobody and admit nobody. The advice on the third folder names both places, and the whole `member remove` command.

## Tests

`advice::false_alarms::the_voters_are_not_to_be_confirmed_again_while_a_third_empty_folder_waits` failed without the fix. `advice::admitting_a_third_empty_folder` takes both ways out.
