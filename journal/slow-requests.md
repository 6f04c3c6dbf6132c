# Where a slow request spent its time

**The problem.** The tail on real guests' traffic was blamed on the drive, when the limits were the fairness throttle and the node's one thread.
A node kept only a histogram of whole requests, so nothing that it said could have shown that.

**What was built.** A future that may hold up a request is labelled with what it waits for (`env/src/waits.rs`). When it can't go on, it leaves the label in a
thread-local variable, and the request, which reads the clock once for each poll, charges the time until its next poll to that label.
A request that is polled twice pays 90 ns for this, adding up its totals included, measured in a loop of two million on a busy machine.

Two other ways were considered, and not built. Handing a timer down through every call would have touched each signature of the write and read paths,
in three crates, while they were being rewritten. `tracing`'s spans need no signatures, but allocate for each span that is enabled.

**What it can't see.**

- Time that nobody labelled is `other`. On its first run under the main load, the slowest requests spent most of their time there: the fairness throttle had no label.
- A request that is ready, but waits for the thread, is charged to what it was waiting for before. The event loop's delay is sampled apart for that reason.
- The node that is named comes from the gateway's slow calls as a whole. One append carries many requests' records, in a task of its own, so no call belongs to one request.

**Measuring the goals.** Two of the comparison's new rows were wrong at first.

- The boot storm wrote all over each clone. Ceph copies a whole object at a clone's first write to it, and its run hung, presumably on full OSDs. With writes that append to a log, it ends.
- Taking over the recorded host's 67 disks took f926cf4 3.6 s with a 1 GiB cache, though that commit is known to miss 5 s. Most of those guests are nearly idle.
  With all 67 writing flat out it took 5.9 s, so both are rows.
