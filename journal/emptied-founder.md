# A founder whose drive was emptied

**The problem.** The founder's drive is replaced, the power fails, and it starts first, still with `--bootstrap`. Nobody answers, so it founds a second cluster. Every healthy node
that had it as its join address then exited, with the advice to empty its own folder. Outside testing found this, and `crates/host/kelpie/tests/cluster/founders.rs` showed it on the old program.

The founder can't avoid the mistake: a first start looks just the same. Waiting longer for the join addresses would only be a timer standing in for an answer, and a founder often has none but its own.

**Chosen: make the mistake harmless, and undo it.** A healthy node refuses to start only if its cluster and the other have both had three hosts, the other isn't at a member's address, and no
join address is silent. The founder gives up a cluster that has never had three hosts, since that can hold no data, once it meets an established one at a join address or is called by one that lists its name.

- *Changing cluster inside the running process* was only thought about. The keeper holds the sixteen founding logs of the catalog, which would pass for the real cluster's, and epoch numbers may only grow.
  So the node records its decision and starts itself again.
- *Erasing the whole folder* was built first, and taken out before it was committed: an operator may keep other files there. Only the keeper's files and the identity go.
- The address of the real cluster is stored with the decision, and `--bootstrap` is ignored until the node has that cluster's epoch. Otherwise a restart with nobody in reach would found a third.
- A running cluster never called a member that was down, so it wouldn't have found a founder with no join addresses. Now each voter greets one absent member about every 3 s.

Three emptied hosts that found a cluster together stay apart for good, because they may have taken data. The real cluster's nodes keep running.
