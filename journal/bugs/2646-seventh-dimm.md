# Bug 2646: a vhost-user VM with all the DIMMs that QEMU accepts can't be restored or migrated

Status: open.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** A `pc` machine with no display and a vhost-user disk accepts a seventh hot-plugged DIMM, and then can't be migrated or restored from a save. Keep to six DIMMs.

## How it showed

An outside test of VMs plugged in seven DIMMs and saved the domain. QEMU then refused to start, for its back end's limit on memory slots.

## Cause

The relay takes its memory in one table, for which QEMU allows eight regions. A machine that hasn't booted has one more than a running one.

## Fix

None was built. Offering `CONFIGURE_MEM_SLOTS` would raise the limit. But every guest's memory would then be removed and added a region at a time under running rings, and a relay dies if a request's memory is missing. That is too great a risk for a release of fixes.

## Tests

`a_qemu_starts_with_the_seven_dimms_that_a_running_one_accepts` is expected to fail.
