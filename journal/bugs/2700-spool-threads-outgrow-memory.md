# Bug 2700: spooled queues take a node with many cores past its bound on memory

Status: fixed.

## How it showed

The case of [bug 1874](1874-misaligned-requests-outgrow-memory.md), deep queues of small writes on 256 disks, was run again on 14 cores of a busy machine. The gateway peaked at 846 to 934 MiB in three runs, against a bound of 768.
Its control, with aligned writes, reached 1,285 MiB, and 897 with 0.2.0. That bug's fix had been measured on four cores, where a node has two gateway threads and not seven.

## Cause

A counting allocator, never committed, found about 410 MiB live throughout, while the process grew from 476 to 1,174.

A stuck connection's queue goes to a file, and jobs read it back in pages of any size. Each job allocated its page on its own thread. Only 16 run at once, but every gateway thread has a pool, so the node had about 150 threads.
mimalloc keeps room on each thread for every size that it has asked for, and the node's trimming reaches only its own thread.

The first guess was huge pages. Without them one run stayed at 449 MiB, but two more reached 745 and 829, so they only add to it. Three of mimalloc's options, for purging at once and for reusing pages, each left it above 950.

## Fix

The connection allocates the buffer, and the job only fills it. The same goes for the spools of long reads. A gateway's thread now does the zeroing, of at most 1 MiB at a time, and that cost wasn't measured.

With the test profile's build, on the same cores, the aligned load went from 1,178 MiB and growing to a steady 593, in one run each. The misaligned one peaked at 490 and 502.

## Tests

`the_threads_of_jobs_allocate_no_buffers` fails without either half of the fix.
