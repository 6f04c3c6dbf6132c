# Bug 1756: a mirror with limits is stuck after many trims

Status: fixed.

## How it showed

An outside test of backups trimmed 14,000 blocks of a disk whose mirror had `--iops 100`. Every transfer ended with "Broken pipe".

## Cause

The source's session was idle while the mirror was zeroed, and a node hangs up after 120 s. Lifted limits reached the mirror only after a transfer.

## Fix

Sessions are opened in one place, `Disk::with_open`, which sends a request every 20 s. Limits are copied before a transfer too.

## Tests

No test in CI covers the keeping alive, since it takes over two minutes of a real node's time. The script that first showed it no longer does. It now passes by the lifted limit; that of [bug 1757](1757-slow-store.md) needs the keeping alive.
