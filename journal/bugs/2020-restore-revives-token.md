# Bug 2020: a restore or `accept-loss` can bring a revoked token back

Status: partly fixed.

Harm: security.

Known issue: A cluster that is restored, or forced on by `accept-loss`, may forget that a token was revoked or a secret retired. Check `kelpie token list` afterwards, and revoke again.

## How it showed

The manual said so, and a review of the promises noted that `token revoke` says "for good". A test then restored three nodes from before a revocation, and the token worked.

## Cause

Tokens and retired secrets are in the epoch. If every copy of the later epochs is gone, nothing that the cluster has tells of the revocation.

## Fix

None can keep the other tokens, so `accept-loss`, `confirm-voter` and `confirm-history` now end by naming the tokens that are valid. A restore that needs none of those commands shows nothing. Ending every token instead would keep each host's libvirt hook from starting its VMs, just when all must start.

## Tests

`a_revoked_token_stays_out_after_a_restore` checks that the operator is told, and is then expected to fail.
