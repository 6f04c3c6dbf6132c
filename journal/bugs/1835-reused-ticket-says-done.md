# Bug 1835: a second command with the same ticket gets 200, and isn't done

Status: fixed.

## How it showed

An outside test of the API used one ticket for two rollbacks, two resizes, two labels, a snapshot and its deletion, and an attach and a detach. Each second command got 200 and did nothing.

## Cause

A command was taken for a repeat if its ticket's id and its subject were those of an earlier one.

## Fix

The node that is asked replaces the id by a hash of the whole ticket and the command. So another command with that ticket is superseded, and a true repeat is still known. Nothing stored or sent changes its layout.

It holds [once no member runs 0.2.0](2023-repeat-across-releases.md).

## Tests

`another_command_with_the_same_ticket_is_not_taken_for_a_repeat`. It wasn't run without the fix. The outside test's script no longer shows the bug.
