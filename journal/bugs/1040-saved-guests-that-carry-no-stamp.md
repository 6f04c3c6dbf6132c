# Bug 1040: some saved guests carry nothing by which to check their disk

Status: partly fixed.

Harm: data.

Known issue: If a VM resumes from saved memory after its disk has changed, the guest's stale cache can corrupt the disk. Kelpie refuses most such restores, but can't see these. Without libvirt's hook: any NBD guest, and a suspended guest that is `--machine other` or has a disk at a new path. Even with the hook: a guest that wakes from hibernation, one whose disks were wrongly marked `unchanged`, and some PCs that were saved while suspended and still had a vhost-user relay of 0.3.0. Use the hook and vhost-user, or discard the saved memory before anything else uses the disk.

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

A review pointed out that libvirt tells its hook of a restore, and that the hook ignored it. In 0.3.0 the hook [recorded each save](../arrivals-and-restores.md#a-restore), which left [bug 1995](1995-older-image-passes.md).
Since 0.4.0 it [refuses every restore that no stamp covers](../restores-and-second-parts.md), and a stamp is keyed to its socket's path. A guest whose machine isn't declared can't be saved at all.

libvirt 9.0 refuses an internal snapshot that leaves a writable disk out, and can't revert to an external one; both were tried. For later releases, a QEMU that is to load memory with no `restore` or `migrate` before it is checked in the same way. That was tested only by hiding the call.

The table's last row was shown under libvirt too: a suspended PC was restored on another disk of the same name, and wrote it. So a run's element has a mark of each disk's place and id, which follows the guest through migrations and restores.

## What is left, and why

| Memory that is restored | Must be served, and looks the same |
|---|---|
| Over NBD, with no hook | A boot. Both open one connection and may send the same requests, and QEMU saves nothing of the server's. Every read is still right: the guest itself writes the old bytes. |
| With no hook, of a `--machine other` guest that was suspended or had unloaded its driver | A disk that is plugged into a running guest. |
| Of a suspended PC that is given another disk at another path, with no hook or with no marks in its XML | The same. |
| By a guest that wakes from hibernation, over either protocol and under libvirt too | A boot, which to QEMU it is. |
| Under libvirt, after `unchanged` was put in its XML although a disk had changed since the save | The same edit, made truly. |
| Of a PC that a relay of 0.3.0 saved while it was suspended, if that relay took it for no PC, as in a container when it has no display | A plugged disk again: it has no stamp. |
| Of a PC that such a relay saved while it was suspended, with no hook, and with another disk at the same path | The same: that stamp names no path. |

A relay keeps its release until its VM stops or migrates, which ends the last two. Hibernation wasn't tried.

## Tests

`libvirt/saves.rs` and `vhost/saves.rs`. `a_suspended_guest_that_is_no_pc_is_refused_once_another_has_written` is expected to fail.
