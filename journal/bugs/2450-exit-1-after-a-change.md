# Bug 2450: a command exits 1 after one of its steps has changed something

Status: fixed.

## How it showed

A tester's reading suspected `disk demote` of leaving its snapshot. A review of every command found the same in `disk promote` after its rollback, libvirt's hook after its first disk, `confirm-history` when the voters' confirmation failed, and `up` after adding nodes.
`token create`, `disk attach` and `disk migrate` exited 0 although the token or export couldn't be printed.

## Cause

Each command kept account of its own steps, and the default was the failed step's status.

## Fix

The client counts changes, and `main` goes by that: see [exit statuses](../exit-statuses.md). All these cases now exit 3.

## Tests

`steps::each_step_of_a_demotion_fails`, `a_token_that_cannot_be_printed_is_not_done` and `an_up_that_fails_but_keeps_its_new_nodes_does_not_say_that_nothing_changed` fail on the earlier program. The other cases have no test of their own.
