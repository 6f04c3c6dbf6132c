# Bug 2642: a save that follows a start at once can't be restored

Status: partly fixed.

Harm: error.

Known issue: A plain `virsh save` of an NBD domain that comes right after its start, before its XML has `kelpie:run`, can't be restored. Use `managedsave`, or wait for that.

## How it showed

An outside test of VMs ran `virsh 'start web1; managedsave web1'`. The next start was refused.

## Cause

The fix of [bug 1040](1040-saved-guests-that-carry-no-stamp.md) names a run by a `virsh` in the background, and the save came first. A run with no id matched no record.

## Fix

A managed save is known by its image's hash, so it needs no id. The hook must see that libvirt has that very image open.

That fix lost data in an outside test of it. `virsh create` began a second run beside the first one's managed save, and ended in a plain save. The hook took the old file for that, and restored it over the second run's writes. Now a run with no id claims no file that is older than its save. A clock that is set back between the two saves would defeat that.

A plain save's file isn't known, and its image looks like that of any other run with no id. The naming can't come sooner: libvirt lets no hook change a boot's XML, and takes no call for the domain until the start is over.

## Tests

`a_run_with_no_id_is_restored_from_its_managed_save_but_from_no_other_image` fails without the fix, and `an_earlier_runs_managed_save_is_refused_after_a_run_with_no_id_was_saved_elsewhere` without the second. `a_plain_save_that_comes_before_the_runs_id_is_restored` is expected to fail. The script that first showed the bug no longer does.
