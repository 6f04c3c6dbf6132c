# Bug 2367: connections between nodes use up a low limit on open files, and nodes halt

Status: fixed.

## How it showed

An outside check of recorded requests ran nine hosts with a limit of 1,024 and light load. Within a minute two or three nodes halted, and others gave up sound drives. The package's limit is far higher.

## Cause

Each lane of each thread could have 16 dedicated connections, whatever the limit. A file that couldn't be opened was then taken for a failed drive.

## Fix

A node makes dedicated connections with at most a sixteenth of its limit, and other calls use the shared ones. An open that lacks a descriptor waits for one, and the log says so. The drive then looks slow, which other nodes go round. Peers with a higher limit can still make more connections to it.

## Tests

`a_node_that_can_open_no_file_for_a_while_waits_and_goes_on` fails without the fix. The share has no test of its own. The outside test's script no longer shows the bug.
