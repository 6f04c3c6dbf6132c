# Bug 1842: any caller can keep its command out of the access log

Status: fixed.

## How it showed

An outside test of the API put 2 KiB of spaces before its JSON. The disk was deleted, and the log's line had a blank body.

## Cause

The log had the first 2 KiB of the raw bytes.

## Fix

It has the JSON in its shortest spelling, up to 8 KiB, which is more than any command on a disk that can be carried out.

## Tests

`padding_keeps_no_command_out_of_the_log` waits for the line. With 0.2.0's binary it was still waiting for that after a minute, and was stopped. The outside test's script no longer shows the bug.
