# The benchmark

**Why our own.** fio's `--fsync=8` flushes far more often than it says at depth, and fio doesn't pair a write with the flush
that covers it, which is the number that matters most.

**A durable write's wait** is its own wait plus its flush's. Two other definitions were only thought about. From the write's
start to the flush's end mostly measures how long the guest took to make seven more writes: seconds, on a quiet disk. The
flush alone makes `writethrough` look free: in the first run on Kelpie the median flush took 0.09 ms and the median write 1.8 ms.

**Before and after.** A wait counts where it ended. Counting it where it began (only thought about) would put the requests
caught in flight, which are the worst, into the healthy figures. The plot does go by when requests fell due, so that a
stall is drawn at its cause.

**Timers.** `epoll_wait` and tokio both round timeouts to a millisecond, more than the waits that we want to see, so each thread
has a timerfd. Requests started 0.03 to 0.11 ms late at the median in three runs. At p99.9 it was 4 to 31 ms, on a machine
with more runnable threads than cores, so every report gives its own lateness: a tail no larger than that says nothing.

**What it can drive.** Four threads against four copies of the NBD crate's `null` example, over loopback, 2 s each, on that same
overloaded machine: 1,249,000 4 KiB reads a second using 1.5 cores; 266,000 writes, each with a flush, using 0.4.
8,000 disks at two writes a second each took 28 MiB. With 1 MiB requests at depth 4, at a quieter moment, it wrote 7,100 MiB/s and
read 11,000 (of zeros), using 3.8 cores; the first try, at depth 32 with a load average of 120, gave 780 and 2,860.

**A wrong guess.** `scripts/compare --quick` first cut the data and the cache to an eighth but kept 3,300 I/Os a second. On the
busy machine Kelpie served half of that, and the waits of 24 s "after the freeze" were only the backlog. The quick run now cuts
the rate too, and the table shows the rate reached before the fault.
