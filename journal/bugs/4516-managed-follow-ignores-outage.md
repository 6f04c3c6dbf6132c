# Bug 4516: `attach --follow --managed` ignores `--outage`

Status: open.

Harm: report.

Known issue: **Running, saving and migrating VMs.** When `disk attach --follow --managed` migrates a disk, it exits 0 but ignores an `--outage` that differs from the disk's setting. Proxmox's plugin sends both flags. Look at `disk show`, and repeat the attach with the setting before the guest connects. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2. The setting stayed `fail` (C1, R10).

## Cause

Only read. `node/src/access/reservations/follow.rs` drops it.

## Fix to try

No fix has been tried. Follow the migration with a repeated attach that has the setting.
