# Bug 1818: the hook talks to root's trial cluster

Status: fixed.

## How it showed

An outside test of clients and connectors found it. After root had run `kelpie up`, starts failed, or stops left the real disk reserved.

## Cause

The hook found its node as any command does, and those prefer `kelpie up`'s folder.

## Fix

`kelpie libvirt` goes by `/etc/kelpie/kelpie.toml` if there is one. Flags and the environment still win.

## Tests

`the_hook_goes_by_the_packages_settings_and_not_by_a_trial_cluster` fails without the fix. The script that first showed the bug no longer does.
