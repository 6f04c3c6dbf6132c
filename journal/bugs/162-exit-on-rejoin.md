# Bug 162: a node that is started with `--rejoin` exits

Status: fixed.

## How it showed

Twice in one run at 6fbfada, after `accept-loss` of three hosts. Those logs weren't kept, so this is a cause that gives the symptom, and may not have been theirs.

## Cause

A node that hasn't heard of its removal asks its `join` addresses, and goes by the first answer. If none comes, or that is from another removed node, it serves under its old identity. When it then heard of the removal, it stopped whatever its flags.

## Fix

With `--rejoin` it starts again, and so takes a new identity, if it still has objects or logs. A node that answers can be removed only once it has none, so a flag that is left on doesn't bring back a drained node.

## Cost

None.

## Tests

`slips::a_node_that_hears_of_its_removal_only_once_it_serves_still_rejoins`, on real processes, failed without the fix. It also drains and removes the node afterwards, which must then stop.

## Attack

A review read it. A node that starts again in this way doesn't first try to save cached writes, as one without `--rejoin` does for 10 s. It was removed while silent, so an operator has given those up. Nothing more was run.
