# Bug 327: one block map on bad sectors ends its node, or all three, unless another holder has a perfect copy

Status: fixed.

## How it showed

In the simulator. Both mirrors of one leaf were on bad sectors at all three homes. After a scrub their stores took no more merges, for any disk, and 30 s later all three nodes exited.
One such leaf was enough to end its node if the other two homes were switched off, or each had a bad block in that object.

## Cause

The store's writer waited for the map. Only the removal of the copy ended that, which needs another holder to have read a copy without damage ([bug 83](83-bad-leaf-costs-drive.md)).

## Fix

Once the sectors are known to be bad, which takes four failures on a drive that reads other things, the writer goes on without the map. Merges that need it are answered `Interrupted`, and chores leave the copy as it is.
The copy still counts as damaged, is read again every second, and is dropped by the same rule as before. A drive that reads nothing is still waited for, and still halts its store.

## Cost

None in the usual case. While the copy stays, write-back to that leaf needs a stand-in. If fewer than three hosts are left for it, as with three such homes among five, that one disk's write-back waits.

## Tests

`copies::unreadable_maps` in the simulator has the three cases. Each fails without the fix.

## Attack

By reading only. A review followed every place where the writer can now get no map: merges, promotions and their staged sources, amendments, flushes, cleaning and removal. None takes that for an empty map, or frees a staged write whose merge was refused.
