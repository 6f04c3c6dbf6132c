# Bug 2642: a save that follows a start at once can't be restored

Status: open.

Harm: error.

Known issue: An NBD domain that is saved while its XML has no `kelpie:run` can't be restored. That is so in the moment after its start, and if its only Kelpie disks were plugged in later. Boot it with `virsh start --force-boot`.

## How it showed

An outside test of VMs ran `virsh 'start web1; managedsave web1'`. The next start was refused.

## Cause

The fix of [bug 1040](1040-saved-guests-that-carry-no-stamp.md) names a run by a `virsh` in the background, and the save came first. A run with no id matches no record.
The naming can't come sooner: libvirt lets no hook change a boot's XML, and takes no call for the domain until the start is over.

## What was tried

Both were built, and both lost data in outside tests, so they were undone. This bug loses only a saved state.

| Rule | What happened |
|---|---|
| A run with no id is known by the hash of the domain's managed save | `virsh create` began a second run beside the first one's managed save, and ended in a plain save. The hook took the old file for that, and restored it over the second run's writes. |
| The same, unless that file is older than the save | The old file passed once it was dated ahead, as by a clock that is set back. |

## Tests

`a_run_with_no_id_is_restored_from_its_managed_save_but_from_no_other_image` and `a_plain_save_that_comes_before_the_runs_id_is_restored` are expected to fail.
`an_earlier_runs_managed_save_is_refused_after_a_run_with_no_id_was_saved_elsewhere` failed under the first rule.
The script that defeated the second rule no longer does.
