# Bug 2866: a survivor is left out of a removal, and refuses the era that follows

Status: open.

Harm: stop.

Known issue: If `member remove --yes` leaves fewer than three voters, and one of them has a new address, a host that was `out` refuses the new era, and disks that need it stay stopped. Run `kelpie cluster confirm-history` on the host that took the removal.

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

## Why it stays

The likely fix is to invite every member that answers when an era has fewer than three voters, as `invite_survivors` does for a forced one. That changes who counts as a witness, so it needs the model of eras first. It was not tried.

The host's log names `confirm-history`. Its `status` says only that the other node is in another era.

## Tests

In `removals.rs`: `a_host_that_is_out_follows_a_removal_by_the_last_voter_at_a_new_address` is the expected failure. One beside it passes without the new address, and another shows that `confirm-history` brings health back.
