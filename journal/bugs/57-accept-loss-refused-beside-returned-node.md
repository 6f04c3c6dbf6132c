# Bug 57: `accept-loss` is impossible while a node that was marked down runs again

Status: fixed.

## How it showed

A node was marked down, and then three voters were lost. The node came back, but no epoch could mark it up. `accept-loss --yes` said that it "still answers, so it isn't lost", and there was no other way on.

## Cause

The command named every node that wasn't `up`, and the node that took it refused that list.

## Fix

It names the nodes that don't answer, whatever their state, or those that the operator gives it. A status doesn't ask nodes that are `out`, so the stakes say which of the candidates answer.
That is safe since [bug 14](14-accept-loss-gives-up-unnamed-keeper.md) was fixed: a node that is down is no longer given up for that.

## Cost

None. The stakes have one more field, `answering`.

## Tests

`membership::a_node_that_was_marked_down_and_is_back_is_not_among_the_lost`, on real processes.

It failed without the fix. In the original script the command now succeeds through either node.

## Attack

A review read the fix. Working the list out anew at each run is [bug 131](131-bare-accept-loss-takes-a-restarting-node.md).
