# Bug 2360: a mirror's first copy is published as zeros

Status: fixed.

## How it showed

An outside test of the operator's tools broke the connection as a first transfer sent its last command, and had a relay deliver that a second later. Later transfers exited 0, and the promoted disk had 2,047 of 2,048 blocks zeroed. No release had this.

## Cause

[Bug 1755's fix](1755-failed-transfer-keeps-its-space.md) frees what a failed transfer wrote. With no copy to roll back to, it zeroed the disk through the same transfer. It took an unknown outcome for a failure, and the late command published the zeros.

## Fix

The zeros go in a transfer of their own, which ends the failed one first. If the late command has won instead, the mirror reads as its snapshot, which the zeros don't touch.

## Tests

`a_first_transfer_whose_last_command_comes_late_publishes_no_zeros` fails without the fix. The outside test's script no longer shows the bug.
