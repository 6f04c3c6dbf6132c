# Bug 3222: a start that can't use its anchor has the folder accused at the next boot

Status: fixed.

## How it showed

[An outside test](../folder-checks.md) remounted the system drives of three of five hosts read-only, with `anchor` unset, restarted their nodes under load, and cut the power. Health was `ok` until then, and the only warning said that a power cut could take `confirm-voter`. All three were accused, and every log waited for `accept-loss`. No write was lost.

If the drives were still read-only after the cut, nobody was accused.

## Cause

A start drew a new stamp even with nowhere to save it, so that an anchor which turns up again wouldn't take that start for its own. The folder was then ahead of its anchor, and a stamp can't say which of the two is the later. Promise D29 says that no power cut makes a host think that it has gone back.

## Fix

A start with nowhere to keep an anchor leaves the stamp alone, as a release without anchors does. Such a host has no evidence, and so takes an operator's word.

## Tests

`anchors::a_time_with_nowhere_to_keep_an_anchor_accuses_nobody`. With the fix, the outside test accused nobody, and `confirm-voter` was enough.
