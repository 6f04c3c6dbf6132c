# Bug 2203: `member remove` gives up the only readable copy of a write without `--yes`

Status: fixed.

## How it showed

An outside test of [bug 1603's fix](../last-frames.md) erased the last frame on two keepers, kept the third away, and removed it, in two runs of two. The command asked for nothing, and every log then needed `accept-loss`.

## Cause

Working out a removal's cost counted keepers in doubt as whole. The removal then made a loss, beside which they count as lost.

## Fix

A keeper reports a log in doubt as it does one on a copy of its folder, which already counts as possibly lost. `status` may still suggest the removal, and the command then refuses it.

## Tests

`last_frames::a_keeper_is_not_removed_unasked_while_two_others_are_in_doubt`. It wasn't run without the fix.
