# Bug 1891: over vhost-user, overlapping requests wait 50 s, 75 s and longer in one outage

Status: fixed.

## How it showed

An outside check of recorded requests found it. Writes and zeroings that each overlapped the last failed in pairs, 25 s apart.

## Cause

A failed write took with it only the held writes that overlapped it. The next was then sent, and began its own 25 s.

## Fix

It takes all that are held behind it, directly or through others. None of those is at the node, and only the node's own failure of a request starts this.
A write that is held behind one that succeeds is sent with the time that it has waited, in the upper half of its cookie, and the node counts that. Only time on the present link counts, so a node's absence fails nothing.
A node of 0.2.0 only echoes a cookie, and a relay of 0.2.0 leaves that half zero. With either, a held write still has its own 25 s.

## Tests

`a_chain_of_held_writes_fails_with_its_first` fails without the fix. The script that first showed the bug no longer does.
`a_write_that_is_held_behind_a_late_success_fails_in_time` was the expected failure for the second half.
