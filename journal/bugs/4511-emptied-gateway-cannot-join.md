# Bug 4511: an emptied gateway-only node can't join while the hosts in its `join` are away

Status: open.

Harm: stop.

Known issue: **Hosts and drives.** A gateway-only node that starts with an empty data directory can't join while the hosts in its `join` are down or gone, so its VMs wait. List several hosts there, and keep the list current. No test repeats it.

## How it showed

In an outside test of membership, by a model, in 2 runs of 2. An emptied storage node did join. A gateway-only node may be emptied at every boot (O14).

## Cause

Only read. Voters seek only absent storage nodes (`membership/src/refounding.rs`, `heartbeats/plan.rs`).

## Fix to try

No fix has been tried. Have them greet absent gateway-only nodes too.
