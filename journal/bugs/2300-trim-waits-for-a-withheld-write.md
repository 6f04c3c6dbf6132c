# Bug 2300: on full drives, a trim waits for the first writes that the keepers refused

Status: fixed.

## How it showed

In a reading of the gateway, against the rule that trims always work. The simulator confirmed it.

## Cause

Refused writes are [withheld](46-full-writeback-disk.md), with the serials that they were given. A log has an attachment's changes in the order of those, so no later change may pass.
Writes that come once the shortage is known wait before they get a serial, and trims pass those.

## Fix

Serials go up in steps of 65,536. A trim that passes takes one from the gap before the first withheld write, so the log is still in the order of serials, and its last still says which changes survived. No record's layout changes.

A trim doesn't pass a write to any of its own blocks, or that write would land on top of it. It is then refused or delayed with that write. So is one that is under way just as its gateway loses the log.

Giving the withheld writes new serials was ruled out: any that kept its old one would be answered as saved, and be lost.

## Cost

About two more bytes in each guest's record.

## Tests

`full_keepers::a_trim_passes_a_write_that_the_keepers_have_refused` was the expected failure. `a_withheld_write_that_trims_have_passed_is_answered_only_if_it_is_saved` failed without the fix too. It reads every changed block through another gateway, with and without room, and after a takeover.
