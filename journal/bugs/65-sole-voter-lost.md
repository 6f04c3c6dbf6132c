# Bug 65: On three hosts, a removal and a second loss need `accept-loss`, and `status` names a command that is refused

Status: partly fixed.

Known issue: if one of three hosts is removed and the remaining voter is then lost before a new host has joined, `kelpie member remove` is refused, and it takes `kelpie cluster accept-loss` to go on, although no data is lost.

## How it showed

A dead host of three was removed, which leaves one voter. That one's drive was then emptied. Nobody could join, and `status` advised a `member remove` that was refused.

## Cause

A sole voter can't be left out of a quorum. `status` noticed that only when the voter was silent, and not when an empty folder answered for it.

## Fix

`status` now names `accept-loss`, which works. That `member remove` isn't enough is still open. It could force an epoch as `accept-loss` does, but the survivor can't know what the voter had decided, and that wasn't tried.

## Cost

None.

## Tests

`the_advice_on_an_emptied_sole_voter_works` follows the advice and reads the data. It fails without the fix. `one_removal_is_enough_for_an_emptied_sole_voter` is expected to fail.
