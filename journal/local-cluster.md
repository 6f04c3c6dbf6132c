# `kelpie up` and `kelpie down`

These were reasoned out, not measured; the alternatives were only thought about.

- **Stopping takes two signals.** A node saves its cached writes to other nodes. If all get SIGTERM together, the idle
  ones leave while a busy one still needs them. So `down` sends SIGUSR1 (dismiss clients, save, close the API, go on
  answering peers), waits for every API to close, and only then sends SIGTERM.
- **Nodes are found by command line, not by pid.** People restart a node from its `argv`, so a recorded pid may be
  missing a node or naming a stranger.
- **`--bootstrap` is never recorded.** A wiped first node, restarted while the others are unreachable, would found a
  second cluster. `up` adds the flag only until the cluster has first served, or when every folder is empty.
