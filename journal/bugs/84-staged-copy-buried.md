# Bug 84: the store's writer buries a staged copy that it has answered for, and then miscounts

Status: fixed.

## How it showed

In a test of the store alone. A staged object was removed while a fetch of it had stored nothing, and was then staged. The copy vanished, and stayed in its partition's count and digest until a restart.

## Cause

`Writer::doomed` forgot the removals of objects that had no row, but still returned their ids. Staging, which runs beside the writer, made the object before the batch came to bury it.

## Fix

Only ids that are still doomed are buried, and that goes for those in the way of a merge too.

## Cost

None.

## Tests

`a_copy_that_is_staged_after_its_removal_is_not_buried` is the original case, with its control. It fails without the fix.

## Attack

A review read the writer's choice of what to bury. It found nothing, and ran nothing new.
