# Bug 1730: `accept-loss` leaves a disk stopped with "two histories", though nothing was restored

Status: open.

Harm: stop.

Known issue: If a disk's gateway loses large packets as three of its keepers die, `accept-loss` can remove them, exit 1, and leave the disk stopped with "two histories". If nothing was restored, empty no host: mend the network, and name every running node in `accept-loss --keep`.

## How it showed

An outside test of suspected bugs killed three keepers of a disk among nine hosts, and dropped the large packets of its gateway's calls. In 6 clusters of 13, `accept-loss --yes` removed the three and exited 1, which by promise C1 means that nothing changed.

The disk stayed stopped after the network was mended, and a repeat was refused. `status` said that the log had two histories, and to empty any host on a drill's folder. In one run only the gateway, alone on its side, had the saved writes.

## Cause

`accept_loss` in `node/src/cluster.rs` returns a refusal after it has made the epoch, which explains the exit code.

The fork hasn't been traced. The finder's guess is that the gateway's salvage begins a branch and can't finish, another node's begins a second, and `BranchId::may_rival` takes them for rivals.
In the three simulated runs whose sides were read, one side was the gateway and the two surviving keepers. The other was two nodes that hadn't kept the log before, so a move of the log seems to play a part.

## Fix

No fix has been tried. These are left to try:

- Trace the rosters of both sides in the test below. If both branches come of one accepted loss, have the later supersede the earlier without dropping records that only the earlier has. That changes a rule of the log, so the model comes first.
- Have `accept-loss` give no refusal once it has removed a node.

## Tests

`accepting_a_loss_while_the_gateway_loses_large_messages_leaves_one_history`, in `sim/mistaken_histories.rs`, is expected to fail. It tries up to 32 seeds, of which 26 forked the log.

Two variations were run once, and not kept as tests. With no messages lost, none of the 32 forked. After each of the 26 forks, keeping the history of all running nodes gave the disk back with its last writes.
