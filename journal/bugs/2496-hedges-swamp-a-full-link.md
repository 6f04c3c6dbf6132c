# Bug 2496: on a full link, hedged reads multiply the load until guests get errors

Status: fixed.

## How it showed

An outside test shaped the links of six healthy hosts to 100 Mbit/s, and kept 5 s of 1 MiB reads outstanding. Up to 19 of 340 failed, and the useful rate halved. That broke S15.

## Cause

A read that was late went to the next holder too, and then the third, whatever the others were doing. All the answers shared the gateway's link. After 3 s each call timed out, and was made again.

## Fix

- Only 2 MiB of long reads are hedged at a time. Short ones are hedged as before.
- While every holder of a read has lately had a long queue, it waits twice the shortest of those before it is hedged.
- A call's timeout allows for the blocks that are under way beside it, at 16 Mbit/s, for up to 10 s more.

The second alone was tried first, and failed. If the link is shared evenly, no read ends before its timeout, so no queue is ever measured.

## Cost

When a holder freezes under a deep queue of long reads, they go to the next 2 MiB at a time, and not all at once. A read whose last holder is silent waits up to 10 s longer before its search. Neither was timed.

The first form took a message's blocks from those under way, which overflowed in seed 200 of the swarm.

## Tests

`reads::reads_that_fill_the_gateways_link_are_not_sent_twice` got an error without the fix.
The outside test was run again once, on a debug build and a busy machine. At 100 Mbit/s it had no error in 528 reads, and 111 useful Mbit/s where it had 61 to 79, local copies included. But its longest wait was still 21.7 s. At 20 Mbit/s it had none in 116, and waited at most 10.6 s.
