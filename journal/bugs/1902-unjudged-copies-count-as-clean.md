# Bug 1902: `check` says "0 leaked" of disks that it could not judge

Status: fixed.

## How it showed

By reading.

## Cause

A disk whose checkpoint couldn't be read in time counted as judged and clean.

## Fix

`check` notes how many copies on each node it couldn't search. That takes a new call, so it begins with format 11.

## Tests

None shows the bug.
