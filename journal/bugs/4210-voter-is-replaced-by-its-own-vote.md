# Bug 4210: a voter that comes back on its own data directory is replaced by the empty one that had asked

Status: fixed.

## How it showed

The fix of [bug 4207](4207-idle-log-device-dies-under-health-ok.md) shifted every schedule, and `log_devices::a_third_device_is_not_replaced_and_no_takeover_goes_on_without_it` failed. It wasn't seen on real processes.
Three of five voters ran on empty directories, so nothing could be agreed. One was stopped, and started at once on its real directory, which had the last copy of a saved write. Within 200 ms the voters replaced it with the empty one, whose process was gone, and 17 logs stayed stopped.

## Cause

A voter asks whether a name's owner still answers only when it takes a newcomer's wish, and then keeps that wish for 4 s. The owner's return made the quorum, and so its own vote carried its replacement.

## Fix

A proposal drops every wish for the name of a voter that has answered in that very round, as itself. It only refuses, and nothing stored or sent changes.

By reading, a member that is no voter can still be replaced if it returns within those 4 s, just as the quorum does. It then counts as one loss, as it would have a moment before.

## Cost

None.

## Tests

`log_devices::a_voter_that_is_back_on_its_own_device_is_not_replaced_by_the_empty_one_that_had_asked`.

It wasn't run without the fix. The test that showed the bug failed before it, and passes unchanged.
