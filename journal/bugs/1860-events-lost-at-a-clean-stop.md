# Bug 1860: a clean stop lost the last 5 s of `events`

Status: fixed.

## How it showed

An outside test of operations stopped all nodes just after one had died.

## Cause

Events are saved after 5 s, and a shutdown didn't save them.

## Fix

It now does, and gives a hung drive 5 s for that. A power cut of all the voters can still lose the last 5 s.

## Tests

`a_clean_stop_keeps_the_latest_events`, which failed before. The script that first showed it no longer does.
