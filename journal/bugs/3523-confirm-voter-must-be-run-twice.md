# Bug 3523: `confirm-voter` must be run twice after a restore that interrupted an epoch

Status: open.

Harm: error.

Known issue: **Restoring or rolling back hosts.** If one node keeps running while the other hosts are restored, just after a change of membership, `kelpie cluster confirm-voter` can end with an unknown outcome. Run it again.

## How it showed

In 5 of 20 seeds of [bug 3520](3520-survivor-seats-restored-keepers.md)'s test with a drain. A second confirmation worked in each, and the backup was whole. `one_confirmation_is_enough_beside_a_node_that_never_stopped` is the expected failure.

## Cause

Only one seed's log was read. The first confirmation decided the drain's epoch again, which doesn't list the restored voters, and the chair then waited for another.

## Fix

Untried: keep the confirmation until an epoch lists the incarnations that it names.
