# Bug 661: a data directory's store that is stalled during `accept-loss` later destroys the data that had survived

Status: fixed.

## How it showed

A developer tested a lead from [bug 500](500-stray-drive-after-a-salvage.md)'s fix, in the simulator. A survivor kept objects both on a `--drive` and in its data directory, which had the lost records' blocks and failed its reads during `accept-loss`.
Seventeen slots read well after the salvage, and all became errors once that store served again.

## Cause

The store in a data directory has no label that counts the losses which it has seen. Only its removal was recorded, so after a stall or a restart it was served unjudged.

## Fix

`accept-loss` is refused while such a store is stalled. It advises waiting, or `drive remove --force`, after which bug 500's guard covers the store. A label was not added: most nodes have no other store, and a crash just after a loss would have shut theirs out.

A store that stalls after the command has looked was serving until moments before the loss. That is [bug 662](662-survivors-spread-lost-blocks.md).

## Cost

Availability: one more reason for `accept-loss` to be refused, only where a node has other drives too, since its last never stalls. The removal has to be saved in that data directory, so if it hangs for good, the node must be stopped and named as lost.
Protocol: a field in a node's report, within the wire version that had been raised already.

## Tests

`a_loss_is_not_accepted_while_a_data_directorys_store_is_stalled` lost those slots without the fix. It follows the advice.

## Attack

A tester froze the file system of a survivor's data directory, on real processes. Its store showed as `stalled`, and `accept-loss` was refused with the advice above. While it was frozen, `drive remove --force` ended after 20 s with an unknown outcome, as the cost implies.
The removal took effect after the thaw, and `accept-loss` then went through. That store was empty, so the destruction itself wasn't shown.
