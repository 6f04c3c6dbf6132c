# Bug 1891: over vhost-user, overlapping requests wait 50 s, 75 s and longer in one outage

Status: partly fixed.

Harm: stop.

Known issue: A vhost-user write that is held behind an overlapping one which succeeds late has its own 25 s, so two outages in a row can keep it for 50 s.

## How it showed

An outside check of recorded requests found it. Writes and zeroings that each overlapped the last failed in pairs, 25 s apart.

## Cause

A failed write took with it only the held writes that overlapped it. The next was then sent, and began its own 25 s.

## Fix

It takes all that are held behind it, directly or through others. None of those is at the node, and only the node's own failure of a request starts this.
A write that is held behind one that succeeds still has its own 25 s, so two outages in a row can add up.

## Tests

`a_chain_of_held_writes_fails_with_its_first` fails without the fix. The script that first showed the bug no longer does.
`a_write_that_is_held_behind_a_late_success_fails_in_time` is an expected failure, for what is left. Its zeroing waits 5 s in line and then its own 25 s. A slow machine only lengthens that.
