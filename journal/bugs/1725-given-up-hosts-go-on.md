# Bug 1725: hosts that were given up serve an ended export

Status: fixed.

## How it showed

An outside test of the project's own suspicions gave up three of six hosts that had `--trust-drives`, and booted them behind a partition. They served the old VM, and went on after it healed.

## Cause

Three voters resumed unasked, and nothing stopped a history that had an era of its own.

## Fix

| Case | Rule |
|---|---|
| Three were given up | They lack [the margin](1722-resume-after-a-rollback.md). |
| Four or more were, voters or keepers | A host goes on unasked only once it has heard [all but a tenth of its epoch's hosts](../../docs/internals/epochs.md#the-rule-of-a-tenth), and `accept-loss` leaves more than that. |
| They were resumed by a command | They [stop on meeting the real cluster](1726-ghosts-outlast-the-real-cluster.md). |
| Each side has given up the other | The smaller stops when they meet, or both if they are equal. `confirm-history` keeps one. |

0.3.0 waited only for a majority, and called the rest beyond help: four of seven that were given up have the same bits as four that boot first after a power cut. That proof took `accept-loss` as it was. [Changing both counts](../rule-of-a-tenth.md) ends it, and the same case with default settings, which this page had missed.

## What is left

Hosts that are given up while they still run a cluster, or on a false `--destroyed`, are [an operator's false word](3001-an-operators-word-is-false.md). The rule at first had no margin for survivors that are emptied, which was [bug 3224](3224-emptied-survivor-lets-ghosts-restart.md).

## Tests

In `rivals::given_up`, `four_hosts_that_were_given_up_do_not_resume_unasked` and `two_sides_that_gave_each_other_up_both_stop_and_either_can_be_kept` failed before their fixes. `nor_do_four_that_were_most_of_the_cluster` was an expected failure until the rule of a tenth. `nor_do_all_five_voters_of_eight_hosts_with_default_settings` and `a_loss_that_leaves_a_tenth_is_refused_until_another_host_is_started` came with it.
`rivals::hosts_that_were_given_up_do_not_resume_unasked_and_stop_on_learning_of_it` fails with the yielding taken out. The model's `rival_split` fails without `OutcastsCount`. The count of hosts is the model `given_up`.
