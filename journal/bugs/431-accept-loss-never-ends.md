# Bug 431: `accept-loss` never succeeds for a disk whose five keepers are all lost

Status: open.

Known issue: if all five keepers of a disk's log are lost, and another node remembers who they were, `accept-loss` keeps ending with an unknown outcome and `status` keeps asking for it. That disk can't be opened or deleted.

## How it showed

In the simulator, while looking for [bug 430](430-salvage-shows-a-lost-write.md). A log had moved away from two keepers that were down. Its five new ones were destroyed, and the two returned.
`accept-loss` removed the five and ended as unknown, and so did a repeat two minutes later. `disk delete` said that the cluster is unavailable.

## Cause

The takeover found a roster whose five seats were all lost. A salvage makes its roster from those of that roster's nodes that have anything left, and gives up if there are none (`restamp` in `log/takeover.rs`).
Which node had the forwarding pointer wasn't traced. Where none has one, the salvage starts from the former keepers, and succeeds.

## What was tried

Nothing was built. Such a log could be treated as one that no node has, which `status` names and `disk delete` removes.

## Cost

None.

## Tests

`salvage::uncommitted::a_log_whose_newest_keepers_are_all_lost_can_be_salvaged_or_deleted` is expected to fail.
