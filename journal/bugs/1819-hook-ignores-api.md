# Bug 1819: the hook ignores the configured `api`

Status: fixed.

## How it showed

An outside test of clients and connectors found it. A start failed with "no answer from 127.0.0.1:341".

## Cause

It never read the node's settings.

## Fix

That of [bug 1818](1818-hook-uses-trial-cluster.md).

## Tests

`the_hook_goes_by_the_packages_settings_and_not_by_a_trial_cluster` fails without the fix. The script that first showed the bug no longer does.
