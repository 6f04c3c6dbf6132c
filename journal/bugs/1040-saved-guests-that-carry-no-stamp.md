# Bug 1040: some saved guests carry nothing by which to check their disk

Status: partly fixed.

Harm: data.

Known issue: Without libvirt's hook at its save and its restore, a saved VM is served over newer or different data if it uses NBD, and so is a suspended vhost-user VM that isn't a PC or is restored with another disk. Use the hook, and restore where the VM was saved or copy its record, or discard a saved state before anything else uses its disk.

## How it showed

It is what [bug 860](860-suspended-guest-is-not-checked.md)'s fix leaves. fa0616ac refused none of these either.

## Cause

Each case has a twin that must be served, and that looks the same from our side. This is reasoned from the sources of QEMU 7.2 and 10.0.

| Must be refused | Must be served | Why they look alike |
|---|---|---|
| A restore over NBD | A boot | An NBD server sees only requests, and can put nothing in the saved state. |
| A suspended guest that isn't a PC | A disk that is plugged into a running guest | Both bring blank rings. Only memory is saved, and no page of it is known to be unused. |
| A suspended PC, with disk B in place of A | The same guest with A, into which B is then plugged | Both have a stamp for A and none for B. QEMU tells a back end nothing of its slot, and A may be another node's. |

## Fix

All that is true of what a back end sees. A review pointed out that libvirt tells its hook of a restore, and that the hook ignored it.

Now each run of a domain has a random id in its XML, which a saved image keeps. At a save, the hook records that id and each disk's id and version. A restore reserves the disks and compares. With no record it is refused, unless the relays will check every disk. [The options](../arrivals-and-restores.md#a-restore) are on another page.

libvirt 9.0 refuses an internal snapshot that leaves a writable disk out, and can't revert to an external one; both were tried. For later releases, a QEMU that is to load memory with no `restore` or `migrate` before it is refused if it writes an NBD disk. That was tested only by hiding the call.

The cost is that an NBD domain which was saved under 0.2.0, or in a long outage, must be booted. Under libvirt, [bug 1995](1995-older-image-passes.md) is left.

The table's last row was then shown under libvirt too: a suspended PC was restored with no record, on another disk of the same name, and wrote it. So a run's element also has a hash of each disk's place and id, which follows the guest through migrations and restores.
The cost is that a disk which was plugged in later needs the record, or an edit that the refusal names. A guest that was saved under 0.2.0 has no such hashes, and is like one with no hook.

## Tests

The first three tests in `libvirt/saves.rs` fail without the fix, and so does `a_suspended_guest_is_not_restored_on_another_disk_of_the_same_name`. `a_suspended_guest_that_is_no_pc_is_refused_once_another_has_written` is expected to fail.
