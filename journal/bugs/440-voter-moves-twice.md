# Bug 440: a voter that moves twice is never found by a newcomer behind a broken link

Status: fixed.

## How it showed

Swarm seed 3561, at `c17f9af`. Two of three hosts were emptied, and one of them couldn't reach the third. That one changed its address, and the third changed its own twice. The cluster then served nothing for good, and `status` advised removing a node that was running.

## Cause

A node took another's word for a voter's new address only if it had none. So the newcomer kept the first, and had its wishes relayed there.

## Fix

Hearsay also replaces an address at which the last call failed (`Node::greet`). An address is only a hint, since every reply says who sent it.

## Cost

None.

## Tests

`a_voter_that_moves_twice_is_found_across_a_broken_link` fails without the fix, when the newcomer still has the first address after 100 s. The seed passes.

## Attack

A review tried to break the fix by reading, and ran nothing. It found no wrong vote and no double borrow: votes, probes and other calls check the node's id, and no borrow lasts over a wait. It found three limits.

- Hearsay has no age, so a stale address can now displace a right one that has failed. Behind a broken link the right one always has, and a greeting that succeeds doesn't clear the mark. The voter's next message restores it, as does fresher hearsay once the stale address has failed.
- A stale address at which another node answers never counts as failed, so hearsay still can't replace it.
- While it is displaced, `is_still_running` asks only at the stale address. If a second folder wants the voter's name just then, the running voter could be replaced, as one that is cut off can be.
