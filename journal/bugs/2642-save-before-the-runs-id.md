# Bug 2642: a save that follows a start at once can't be restored

Status: fixed.

## How it showed

An outside test of VMs ran `virsh 'start web1; managedsave web1'`. The next start was refused.

## Cause

The fix of [bug 1040](1040-saved-guests-that-carry-no-stamp.md) names a run by a `virsh` in the background, and the save came first. A run with no id matches no record.
The naming can't come sooner: libvirt lets no hook change a boot's XML, and takes no call for the domain until the start is over.

A run that began with no Kelpie disk had no id at all, since libvirt calls no hook when a disk is plugged in.

## Fix, for disks that are plugged in

The documented step before a plug is `disk attach --owner UUID` at a socket `NAME.kelpie`. That command now names the run, if libvirt's files show that domain running on this host with no id [of its own](2840-copied-id-passes-for-another-run.md). It asks libvirt nothing otherwise, so other domains are untouched.
If the naming fails, or takes 15 s, the command says so and still exits 0. An attach through the API, from another machine or without root names nothing. Repeating it as root on the host before the save does.

An outside test of the fix measured two costs. While libvirt is busy with a domain that has no id, as in its migration or in a site's `started` hook, the attach takes those 15 s, where it took under one. And a domain that is restored with no Kelpie disk now needs that attach after the restore, although its XML has an id.

Such a run is then checked as any other, so [what is left of bug 1995](1995-older-image-passes.md) applies to it too.

Naming every domain as it starts was only thought about. It would change domains that never use Kelpie, and at an arrival its `virsh` would hold one of libvirtd's workers.

## What was tried

Both were built, and both lost data in outside tests, so they were undone. This bug loses only a saved state.

| Rule | What happened |
|---|---|
| A run with no id is known by the hash of the domain's managed save | `virsh create` began a second run beside the first one's managed save, and ended in a plain save. The hook took the old file for that, and restored it over the second run's writes. |
| The same, unless that file is older than the save | The old file passed once it was dated ahead, as by a clock that is set back. |

## Fix

Since 0.4.0 [a restore needs no id and no record](../restores-and-second-parts.md), and the rest of this page is history. A PC with vhost-user disks is restored however soon it was saved.
An NBD domain needs an operator's word for every restore. That is more than it needed before in most cases, but its state is no longer lost in this one.

## Tests

`a_save_that_comes_before_the_runs_id_is_restored`, over vhost-user. The two expected failures asked for an NBD domain to be restored with no word, which is now refused by design.
