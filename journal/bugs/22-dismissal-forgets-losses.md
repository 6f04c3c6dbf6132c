# Bug 22: `dismiss-loss` during an ordinary repair lets the last copy be removed without a word

Status: fixed.

## How it showed

Two holders of an object were emptied. During the repair the operator ran `dismiss-loss`. `member remove` of the third holder then needed no `--yes`, and health became `ok` while the disk couldn't be read.

## Cause

The command emptied the epoch's list of losses, and an empty list means that everything has three copies. So the third loss counted as the first. That also hid the loss from the survey when the list *had* been grave.

## Fix

A dismissal forgets no host (`Losses::dismiss`). It changes nothing unless the list is grave, and then only stops it from counting against health until the next loss. As ever, the surveyor empties the list when repair has ended.

## Cost

One more field in the epoch. If a node restarts between a dismissal and the end of the repair, the loss may count again, and need another.

## Tests

`a_dismissal_forgets_no_loss_that_is_still_being_repaired` has the original case, its control, and the same with a grave list. It fails without the fix. The removal is now refused without `--yes`, and with it `status` names the disk.

## Attack

A review read each use of the list, and followed a further loss, a check's finding and a late all-clear after a dismissal. Each makes the list grave again or is refused. It ran nothing new, and found nothing.
