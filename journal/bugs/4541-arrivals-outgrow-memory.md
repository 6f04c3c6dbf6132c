# Bug 4541: one customer's calls to `/v1/node/arrivals` take a node far beyond its memory bound

Status: open.

Harm: stop.

Known issue: **Memory.** About a hundred calls at once to `/v1/node/arrivals`, each naming 1,024 disks, take a node to twice its memory bound or more, and delay other customers. Any disk manager's token can make them. Revoke a token that does. No test repeats it.

## How it showed

In an outside test of tokens and bounds, by a model, in 3 runs of 3. 110 calls named disks that didn't exist, and all were refused. The node reached 973 to 1,597 MiB, with a bound of 576 (X8, L1). In one run another customer's write waited 0.4 s, and its call 1.9 s.

## Cause

Only read. `node/src/access/arrivals.rs` looks all the names up at once, before the prefix's turn is taken.

## Fix to try

No fix has been tried. Look up only the first few, since they only say where to ask first.
