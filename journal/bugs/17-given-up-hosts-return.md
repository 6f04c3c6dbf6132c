# Bug 17: hosts that return after `accept-loss` undo writes that were saved since

Status: fixed.

## How it showed

Three hosts behind a dead switch were given up, and every disk saved a write. When the switch was mended, reads gave the old data, and some disks stopped.

## Cause

`accept-loss` only marked them `out`. Their seats stayed trusted, so they were still a quorum of the old rosters.

## Fix

`accept-loss` removes them, as `member remove` does, so they stop when they hear of it and need `--rejoin`. No node takes a call from one that had been removed by then (`Peers::handle`):
until they hear, they may be writing logs of their own, and would fence keepers, write back and free objects on that basis.
Naming a node that `accept-loss` has removed, in that command or in `member remove`, is no error, so both can be repeated.

Two sides that were each told to give the other up no longer exchange heartbeats. Their voters greet the join addresses instead, and one epoch still replaces both.

## Cost

A host that was given up needs `--rejoin`. Format: the epoch lists the nodes whose calls are refused. At first those of every removed node were, which kept a drained one from saving its guests' cached writes as it stopped.

## Tests

`salvage::given_up::writes_saved_after_accept_loss_outlast_the_return_of_the_hosts_that_were_given_up`, with its control.
Two tests of the membership expected given-up nodes to be `out`, and to come back by themselves. They now expect them to be removed, and to stay so.

The test failed without the fix.

## Attack

A review read the fix, and found nothing. Of the two changed tests, `rival_epochs_are_noticed_and_replaced` had gained a second to settle in. It has its old limit again, and checks that all of the winning side stays.
