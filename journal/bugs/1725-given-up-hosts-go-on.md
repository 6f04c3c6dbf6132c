# Bug 1725: hosts that were given up serve an ended export

Status: partly fixed.

Harm: data.

Known issue: If `accept-loss` gave up most of a cluster's hosts, and those boot with `--trust-drives` out of the survivors' reach, they serve old data until three survivors answer. Keep such hosts stopped, or take the setting out.

## How it showed

An outside test of the project's own suspicions gave up three of six hosts that had `--trust-drives`, and booted them behind a partition. They served the old VM, and went on after it healed.

## Cause

Three voters resumed unasked, and nothing stopped a history that had an era of its own.

## Fix

| Case | Rule |
|---|---|
| Three were given up | They lack [the margin](1722-resume-after-a-rollback.md). |
| Four or more were, voters or keepers | The setting attests a host only once it has heard [most of its epoch's hosts](../../docs/epochs.md#a-majority-of-the-hosts). |
| They were resumed by a command | They [stop on meeting the real cluster](1726-ghosts-outlast-the-real-cluster.md). |
| Each side has given up the other | The smaller stops when they meet, or both if they are equal. `confirm-history` keeps one. |

After a power cut, no disk is now served until more than half of the hosts have booted, or an operator runs `cluster resume`.

## What is left, and why

Take seven hosts with the setting, of which four lose power at time T. In one history the other three lose it too, and stay away. In the other they give the four up, and go on. The four then boot, and hear nobody else.
They have the same bits in both, a margin and a majority. The setting exists to serve the first, so it serves the second. Counting the hosts was built, and ends every case but this one.

## Tests

In `rivals::given_up`, `four_hosts_that_were_given_up_do_not_resume_unasked` and `two_sides_that_gave_each_other_up_both_stop_and_either_can_be_kept` failed before their fixes. `nor_do_four_that_were_most_of_the_cluster` is expected to fail, and first checks that they stop on meeting the rest.
`rivals::hosts_that_were_given_up_do_not_resume_unasked_and_stop_on_learning_of_it` fails with the yielding taken out. The model's `rival_split` fails without `OutcastsCount`. The count of hosts has no model.
