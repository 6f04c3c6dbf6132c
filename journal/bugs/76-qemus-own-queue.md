# Bug 76: in an outage, 64 writes that QEMU's NBD driver has queued wait up to 100 s

Status: open.

Known issue: In an outage, requests that QEMU's NBD driver holds back fail sixteen at a time, 25 s apart, so a guest with 64 queued waits 100 s where 30 are promised.

## How it showed

Through `qemu-io`, 64 queued writes failed after 25, 50, 75 and 100 s.

## Cause

QEMU sends 16 requests and keeps the rest, where no spool can see them. Each new batch gets a fresh 25 s, although the disk has been out of service for that long already.

## What was tried

No fix yet. Bugs 71, 72, 76, 77 and 78 all come from how a queued request's deadline is worked out, and each earlier patch of that has had a hole of its own. They are left for one new rule.

## Cost

None.

## Tests

`the_writes_that_qemu_holds_back_fail_on_time` is expected to fail. Its control has 16 writes. It is in `crates/nbd/tests/nbd/deadlines.rs`, on a paused clock.
