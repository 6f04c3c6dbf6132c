# Bug 4543: one customer's label commands spend another's tickets

Status: open.

Harm: error.

Known issue: **Access.** Over 256 label commands on one disk can make another customer's labels and groups of snapshots get 504 `unknown`, if its ticket is from before them. Repeat the command with a new ticket. No test repeats it.

## How it showed

In an outside test of tokens and bounds, by a model, in 5 runs of 5, with two disks in one of the 16 shards. At 330 commands a second from one token, no ticket that was held for a second worked. `kelpie` itself was quick enough, 20 times of 20.

## Cause

Only read. The labels, renames and groups of all a shard's disks share one `Recent` (`catalog/src/shard/naming.rs`, `groups.rs`). Creations share another.

## Fix to try

No fix has been tried. Keep with each entry the count of its last command, so that a later ticket is fresh however many others came between. That mustn't change what an existing record folds to, since two releases replay one log.
