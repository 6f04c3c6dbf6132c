# Bug 2544: a migration's destination gets errors while its source loses large packets

Status: fixed.

## How it showed

An outside check of recorded requests found it. Each read at the sound destination failed after 25 s, even once the source was marked down.

## Cause

A destination that hasn't written sends its reads to the source, for as long as that answers pings.

## Fix

It takes the log instead once the other node is marked down, as a write would. A guest that still writes at that source then takes it back, so each of the destination's reads may cost two takeovers.

## Tests

`a_destination_reads_for_itself_once_a_source_that_loses_large_messages_is_down` fails with either half of the fix taken out. The script that first showed the bug no longer does.
