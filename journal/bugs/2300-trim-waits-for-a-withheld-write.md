# Bug 2300: on full drives, a trim waits for the first writes that the keepers refused

Status: open.

Harm: stop.

Known issue: When a disk's keepers run out of room, its trims wait until the writes that were then in flight have failed, which takes up to 25 s. With `--outage wait` they wait until room is made, as by deleting a snapshot or another disk.

## How it showed

In a reading of the gateway, against the rule that trims always work. The simulator confirmed it.

## Cause

Refused writes are [withheld](46-full-writeback-disk.md), with the serials that they were given. A log has an attachment's changes in the order of those, so no later change may pass.
Writes that come once the shortage is known wait before they get a serial, and trims pass those.

## What was tried

Nothing was built. The withheld writes could be given new serials. But a VM's next attachment judges which writes survived by the last serial in the log, so any that kept its old one would be answered as saved, and be lost.

## Tests

`full_keepers::a_trim_passes_a_write_that_the_keepers_have_refused` is expected to fail.
