# Bug 506: two builds with different records both call themselves format 8, and an upgrade between them ruins every log

Status: fixed.

## How it showed

A tester of the operator's tools found it. A cluster of 9bc4f76 was stopped, and started with 4121f45. No node refused. Each keeper took the entries that it couldn't decode for damage, and recorded that, so the old program needed `accept-loss` too.

## Cause

The numbers were raised once, and the records and messages went on changing. Neither build was ever released, but both are in the history.

## Fix

The folder's format is 9, and the wire's 10. Whoever changes a record or a message after a release must raise them again.

## Cost

Every earlier folder and peer is refused.

## Tests

`a_folder_of_another_format_is_refused_and_left_alone` now refuses format 8, which it couldn't before. No test notices a record that changes without a new number.

## Attack

A review ran the original case on real processes: all five nodes at once from 4121f45's format, and one node from 9bc4f76. None started, the one whose log was read named both formats, and with the old program back every block read right.
The changed tests differ only in their numbers. Two wire versions were not run side by side.
