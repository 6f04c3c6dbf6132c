# Bug 4515: `--outage wait` succeeds and is shown, but a running guest still gets errors

Status: open.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** If you repeat `disk attach` with `--outage wait` under a running guest, `disk show` has the new setting, but the guest's requests still fail after 25 s of an outage. It counts only from the next connection, so set it before the VM starts. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2, over vhost-user (R10).

## Cause

Only read. `gateway/src/reserved/router.rs` copies the setting once. NBD guests, and a repeat of `map --outage wait`, use the same code.

## Fix to try

No fix has been tried. Read the setting from the session's head. Or have a relay or a device connect again, and have the command say that other clients keep the old setting.
