# Bug 4331: a revoked token's snapshot socket stays open at a node whose data directory was emptied

Status: fixed.

## How it showed

An outside test of tokens, by a model, restarted a gateway-only node with an empty data directory, as the manual allows, and revoked a token. New clients still read the snapshot at that token's socket.

## Cause

The socket comes back from a note beside it, but its owner was only in the data directory.

## Fix

The owner is kept beside the socket too, in `.NAME.owner`, which has the last word. It isn't in the note, since an earlier release would rewrite that without it. The old file is still written for a host that goes back, and at the first start it gives older sockets theirs.

Going back can leave that file stale: [bug 4337](4337-socket-keeps-an-earlier-token.md).

Closing every socket whose owner is unknown wasn't built: the secret's have no owner, and VMs start on them.

## Tests

`and_even_if_the_data_directory_has_forgotten_whose_it_is` and `and_even_if_nothing_beside_it_says_whose_it_is`, on real nodes.

The first test on real nodes was seen to fail against the program of 0.4.0.
