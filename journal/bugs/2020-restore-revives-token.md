# Bug 2020: a restore or `accept-loss` can bring a revoked token back

Status: partly fixed.

Harm: security.

Known issue: If the hosts are rolled back together with their anchors, or to data directories of format 11, a token that was revoked since may work again. If the old secret's files are restored too, so does the old secret. After such a restore, check `kelpie token list`, revoke those tokens again, and change the secret again.

## How it showed

The manual said so, and a review of the promises noted that `token revoke` says "for good". A test then restored three nodes from before a revocation, and the token worked.

## Cause

Tokens and retired secrets are in the epoch. If every copy of the later epochs is gone, nothing that the cluster has tells of the revocation.

## Fix

From format 12, an epoch suspends every token if it is forced, or if three of its voters, or all of fewer, are gone or evidently on copies. `kelpie token confirm` ends that for each. Until that epoch, voters on copies [vouch for no token](2487-cut-off-node-takes-a-revoked-token.md).

| Choice | Verdict |
|---|---|
| Name the valid tokens in the commands' output | The first fix. It leaves them working, and stays for the cases below |
| Suspend at every new era, or at `confirm-voter` | Not built: a plain power cut causes both |
| Go by the votes that count as copies | Not enough: a rebooted voter also counts so while it lacks its anchor's evidence, or a majority of the hosts. So the proposer asks those voters which it is |
| Revoke them all | Not built: every host's token would have to be made and handed out again, in a disaster |

At first `confirm-voter` could name suspended tokens as valid, in one of three runs: it listed them before the new era was stored, and so in view. An order now waits for that.

Folders that were only moved look the same as restored ones, so that suspends tokens too.

## What is left

Hosts that go back with their anchors have [the same bits as after a power cut](3000-hosts-that-go-back-whole.md), which must suspend nothing. The epoch that tells of a secret's retirement is lost in the same way, so only the secret's files keep it out.

## Tests

`a_revoked_token_stays_out_after_a_restore` is now a plain test, and confirms another token. In the simulator, `a_revoked_token_stays_out_when_every_volume_goes_back`, `accepting_the_loss_of_the_voters_that_revoked_a_token_suspends_it` and `a_plain_power_cut_suspends_no_token_and_three_voters_are_enough_to_use_one` pass.
`a_revoked_token_stays_out_when_every_host_goes_back_whole` is expected to fail.
