# Bug 2870: a migration's destination gets errors if its one link to the source loses large packets

Status: fixed.

## How it showed

In an outside test of partial cuts, on five nodes that were all up. Of 36 reads at the destination, 11 failed after 25 s, and the rest waited 3.5 to 22 s.

## Cause

The source's reply stuck in TCP, and with it the answer to the question whether the call was still running, which goes by the same lane. Pings were answered, so the caller waited and sought no detour. The simulator lost only the large message, and let the answer through.

## Fix

If a node answers other calls and not that question, a search for a detour begins, unless the node is known to be slow. A lane that is merely full costs a ping and an echo for each such question.

The stuck connection itself isn't replaced any sooner: the caller's small messages count as signs of life in `os/src/peer/tcp.rs`. That was left alone.

## Tests

`partial_cuts::a_destination_reads_by_a_detour_when_a_large_reply_jams_its_link_to_the_source` uses a new fault of the simulator, in which a large message holds up its lane. Without the fix the read fails.

In the script that first showed the bug, all 12 reads now succeed, in 3.3 to 7.5 s.
