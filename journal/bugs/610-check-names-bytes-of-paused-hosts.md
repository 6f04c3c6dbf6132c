# Bug 610: `check` names bytes as lost while their former homes are paused

Status: fixed.

## How it showed

An attack on [bug 504](504-check-calls-moving-data-lost.md)'s fix found it. Hosts were added, so that an object had three new homes, and its three former ones were paused. `check` said which bytes the disk had lost, and the runbook says to overwrite those. All read right once the hosts resumed.

## Cause

The search beyond the homes asked only nodes that were up, and took no answer for no copy.

## Fix

The search notes each member that is away, doesn't answer, or has a drive out of service. The finding says that those may have the object, and names no bytes as lost unless all of them are `out`.

## Cost

While any node is down, `check` doesn't say which bytes of a lost object are gone. It still counts the object among those with no good copy, and fails.

## Tests

`checking::data_whose_former_homes_are_paused_is_not_called_lost` failed without the fix.

## Attack

A tester reran the original case on sixteen real processes. `check` named no bytes, and said that one of three other nodes may have the object. All read right afterwards.
The report still counts the object under `lost`, and `status` says that some data may have no copy left. By the code, bytes are still named once the paused nodes are `out`. That wasn't run.

The test of an unreadable inode, whose cue was changed next to this fix, was read. It has all its assertions, and still fails unless the cue comes in three of six seeds.
