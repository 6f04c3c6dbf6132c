# `kelpie up` and `kelpie down`

These were reasoned out, not measured; the alternatives were only thought about.

- **Stopping takes two signals.** A node saves its cached writes to other nodes. If all get SIGTERM together, the idle
  ones leave while a busy one still needs them. So `down` sends SIGUSR1 (dismiss clients, save, close the API, go on
  answering peers), waits for every API to close, and only then sends SIGTERM.
- **A node that can't save leaves its API open.** `down` isn't the nodes' parent, so it can't see their exit statuses, and it used to exit 0
  after writes had been lost. Now it names those whose API is still open after 45 s, and those that it had to kill, and exits 3. A file left by the node
  would be quicker, but a failure to write it would read as success. A node that dies while `down` runs counts as one that was dead already.
- **Nodes are found by command line, not by pid.** People restart a node from its `argv`, so a recorded pid may be
  missing a node or naming a stranger.
- **`--bootstrap` is never recorded.** A wiped first node, restarted while the others are unreachable, would found a
  second cluster. `up` adds the flag only until the cluster has first served, or when every folder is empty.

**Seen** (debug build, a shared 32-core machine, one run each). `up` took about 6 s for 6 nodes and 7 s for 200, and `down`
0.3 s. The first real cluster showed a bug at once: `disk list` hung on the founder, because keepers showed a node its own
lease as free, so it never found the catalog shards that it owned. `data_survives_down_and_up` failed on it.

**The allocator is still glibc's.** An idle node took 23 MiB. With a 64 MiB cache, importing and exporting 640 MiB peaked at
106 MiB on the gateway and 47 to 67 MiB elsewhere, inside the goal of the cache plus 128 MiB. No other allocator was tried.
