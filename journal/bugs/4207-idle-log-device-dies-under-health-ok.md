# Bug 4207: health stays `ok` for over 20 s after an idle node's log device dies or hangs

Status: fixed.

## How it showed

In an outside test of members, by a model, health was still `ok` 21 s after the device had died, and 25 s after it had hung.

## Cause

A node made a test write to its data directory only at every sixth look, which is every 24 s.

## Fix

It makes one at every look. So a dead device is found within about 4 s, and a hung one counts against health within about 8.

## Cost

A synced write of a page every 4 s.

## Tests

`fitness::an_idle_log_device_that_dies_or_hangs_is_noticed_within_seconds`, at four moments.

It wasn't run without the fix.

The outside test's script no longer shows it, in one run of each form.
