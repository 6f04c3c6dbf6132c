# Bug 2866: a survivor is left out of a removal, and refuses the era that follows

Status: fixed.

## How it showed

In the simulator, with seed 4,856 at 536d5eee, as one of 5,376. That seed passes at 762f5619.

Three of four hosts took new addresses, and no new epoch followed. Two of those three were destroyed, and one of the two came back empty. The operator removed the other with `--yes`. The epoch that followed had the fourth host `out`, though it was running. That host said that too few hosts vouch for the era, and was still apart when the 120 s for recovery ended.

## Cause

The first guess was that the removal hadn't heard the fourth host. That was wrong: the seed's whole log shows that it had gone `out` 100 s earlier, with a failed drive, and had lost its seat. It was running again, but the three voters had been rebooted, and could decide no epoch that let it back in.

The removal began an era with two voters. A node takes an era on in one of three ways (`Evidence::verdict`), and the fourth host had none:

| Way | Why not |
|---|---|
| It was told beforehand | `invite_witnesses` tells only the new era's voters |
| Three hosts vouch for it | There were only two others |
| All its voters are steady | A voter is steady only at the address that the node's own epoch has, since a drill's copy runs at another |

So each rule does what it says, and the host can't tell the real cluster from a drill. The script differs from one that passes only in the voter's address.

## Fix

An era with fewer than three voters invites every other member too, and waits two seconds at most for them. A witness is a host that the deciders reached before they decided, whether or not it votes. The model of eras has two scenarios with such a host, beside a drill and a restore. It has no eras of fewer than three voters, so it shows that this is safe, and not that it is needed.

Insisting on their answers, as a forced era does, was only thought through: a host that is `out` is often dead.
A host that is off or cut off at that moment still has none of the three ways, and takes `confirm-history`.

## Tests

In `removals.rs`, `a_host_that_is_out_follows_a_removal_by_the_last_voter_at_a_new_address` was the expected failure. The one after it cuts the host off for the removal, and shows that `confirm-history` brings health back.
