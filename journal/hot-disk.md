# One hot disk's thread

**The problem.** At depth 128, one disk's gateway thread is 80 to 95% busy, and limits its rate. The profile is flat, and much of it is cache misses: 4 KiB of data pass for each request, and push all else out.

Rates on our shared machine varied by more than any of these changes gains. So these are shares of the thread's samples, from `perf record` over 2 s, before and after.

| Change | What it saves | Before, % | After, % |
|---|---|--:|--:|
| The dirty map keeps records of one block in a hash table | inserting, for 4 KiB writes | 5.0 | 1.9 |
| | cleaning after a checkpoint | 1.5 | under 0.9 |
| A mask of one run takes no heap | encoding reads' messages | 2.6 | 1.3 |
| A request's state is in its task once, and not twice, which had made 5.6 KB | allocating and copying it, for writes; for reads | 3.3; 4.6 | 1.7; 2.8 |
| One timer for a connection's requests | making and polling timers, for reads | 1.7 | under 0.9 |

The transport was rewritten between the two profiles of the last three rows, so those are the least exact.

**Tried, with no gain:** letting a deep queue's reads wait for 64 turns of the event loop, and not 4, so that more share a message. That gave 37,000 to 53,000 reads a second, against 41,000 to 50,000.

## What is left

| For 4 KiB writes | % of the thread |
|---|--:|
| Write-back: folding, with 3.8 for checksums of data that has left the cache; encoding each block for three holders; freeing | 24 |
| The NBD server, of which 9 is its socket | 22 |
| The gateway's own work for a request | 18 |
| The log's writer, which encodes each record for three keepers | 16 |
| Links to other nodes | 15 |

No one of these is worth more than a quarter. Twice the rate would take moving write-back and the guest's socket to other threads, and one record for several small writes. None of those has been tried. [Giving its sends to other threads](one-buffer.md#what-went-wrong) has, and gained nothing.
