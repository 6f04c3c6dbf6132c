# Bug 623: `member remove` says that disks would be lost, if they are created while it runs

Status: fixed.

## How it showed

A tester created a disk every 0.5 s on six hosts, of which one was dead and two had been restarted since. Removing the dead one was refused, because the three newest disks were said to lose their only copies.

## Cause

The members say what they keep, the dead one is awaited for 1.5 s, and only then is the catalog listed. A disk that was created meanwhile seemed to have lost its log.

A creation that is half done has seats but no checkpoint, and seemed to have lost that. The first fix missed this, as [the attack](#attack) showed.

## Fix

A disk is **blank** if the nodes that would stay have at most empty seats of its log: no checkpoint, roster or staged write. If any is, the members and the catalog are asked once more (`node/src/stakes/mod.rs`).
In between, the catalog's owners say which ids have been handed out and never published, if a blank disk wasn't listed.

A disk that is blank the second time is passed over, like one that is created a moment later, in just two cases:

- The first round found no trace of it. An answer from that round alone wouldn't have named it either.
- The catalog said that it was unpublished, so nobody can have opened it. That leaves out ids that a salvage has put in doubt, and is never taken from keepers' remains of a shard.

Any other had its log before the second round began, and counts as lost. So does a half-done creation that both rounds see while the catalog is silent.

## Cost

In that case the question takes up to twice as long before disks are examined, and up to 2 s more if the catalog is silent. Protocol: one more query to the catalog.

## Tests

`a_disk_that_is_created_while_a_dead_node_is_awaited_is_not_at_stake` fails without the first fix.
The original case was run again, and the first removal succeeded.
`a_disk_whose_creation_is_half_done_is_not_at_stake` was the expected failure. `a_creation_that_outlasts_the_question_is_not_at_stake` fails without the query.
`a_disk_that_loses_all_its_keepers_is_at_stake_among_creations` checks that a real loss is still named.

## Attack

After the first fix, a tester ran six nodes, of which one was silent and two had been restarted, and the false refusal still showed. With three clients creating disks, three removals in a row were refused, in two runs of two, for disks that mostly had no name yet.
With a create every 0.5 s it was 1 question of 14, and with none 0 of 14. Clones do it too. Nothing was lost, and the removal went ahead once the creates had stopped.

After the second fix, another tester asked 78 times in that cluster while three clients created disks, and 8 times while they cloned. No disk was named, against 14 questions of 16 before the fix. Two real removals went ahead at the first try.
While the clients also deleted their disks, 10 questions of 78 named one of those. Wherever the text was kept, it "could not be looked over in time". That is [bug 740](740-deleted-disks-said-to-be-at-stake.md).
