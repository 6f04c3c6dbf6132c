# Bug 1000: a removal that fewer than three hosts remember needs an operator

Status: open.

Harm: stop.

Known issue: **Restoring or rolling back hosts.** If hosts are rolled back with their anchors so that fewer than three know of a node's removal, and those few have rebooted, their disks and all changes of membership wait, even with five voters. Nothing is lost. Run `kelpie cluster confirm-history`, as `status` advises.

## How it showed

It is the price of [bug 910](910-later-folder-before-the-era.md)'s fix. S13 promises that two losses need no operator. With five voters it takes two rollbacks, and every other member having missed the removal or being silent.

## Cause

The host that remembers has the same records as a later folder that turns up after a restore. [The fault model](../../docs/internals/rollbacks.md#an-epoch-that-fewer-than-three-hosts-have) has the proof, and right data comes first.

## What was tried

Nothing else was built. The removal could be taken on whenever the removed node is silent, but after a second power cut that node may only be late.

## Tests

With [anchors](../anchor.md) that stay, the rolled-back voters remember: `a_removal_needs_no_operator_after_two_of_its_three_voters_volumes_go_back`.

`a_removal_that_one_voter_remembers_needs_no_operator` is expected to fail. `a_removal_that_one_voter_remembers_is_taken_on_only_at_an_operators_word` takes the way out.
