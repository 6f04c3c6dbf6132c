# Bug 1883: the survey of a large disk with many snapshots times out and starts over

Status: fixed.

## How it showed

In an outside test of limits. With 16,000 snapshots of 64 TiB, health was still `degraded` 21 minutes after a restart.

## Cause

Each region of 256 GiB reads every snapshot's root, and the surveyor gave a disk up after 600 s.

## Fix

Each pass that gives up doubles that time, so the survey ends. It is no quicker: such a disk can take three times as long as one walk of it.

## Tests

`false_losses::a_survey_that_takes_over_ten_minutes_for_one_disk_ends`. The outside test wasn't run again. It waits only 660 s, so it would still call this a failure.
