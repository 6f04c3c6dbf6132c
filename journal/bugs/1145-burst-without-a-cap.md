# Bug 1145: `disk limit --burst` on a disk with no cap was accepted and forgotten

Status: fixed.

## How it showed

`disk limit a --burst 30s` exited 0. `disk limit a --iops 100` then gave bursts of 1 s.

## Cause

A disk's first cap begins with the default burst.

## Fix

`--burst` by itself is refused unless the disk has a cap.

## Tests

A case in `kelpie/tests/manage/main.rs`, beside those of malformed durations.
