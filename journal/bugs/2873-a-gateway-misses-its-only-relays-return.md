# Bug 2873: a gateway doesn't hear that its only relay is back

Status: open.

Harm: error.

Known issue: A gateway that reaches only one other host may give its guests errors from that host's restart on, as seen with 12 and 20 nodes. Mend its links, or start the VMs elsewhere. No test repeats it.

## How it showed

In an outside test of partial cuts. A gateway was marked down, and served its guest by way of one host. That host was killed for 6 s. The guest got errors in 5 runs of 5, and in three was still unserved 45 to 60 s later. With 8 nodes a restart cost at most 8.8 s. A later run with 12 nodes, on a debug build, bore three restarts with no error.

## Cause

In one run the gateway stayed at epoch 11 while its relay had 13. The rest is by reading. The gateway keeps an epoch in which its relay is down, and draws relays only from nodes that are up (`peers/src/detours.rs`). So it never calls the relay, and nobody calls a node that is down, which would bring it a newer epoch.

## What was tried

Nothing was built. A node that is itself marked down could draw relays from all members.

## Tests

None. The same faults gave no error in the simulator, in about 80 runs with 12 or 20 nodes: the gateway seldom saw its relay as down, and then only for a moment. Halting agreement while the relay started didn't change that. Nor was there an error when their link was cut for 5 s as soon as the gateway saw it so. So the cause above may be incomplete.
