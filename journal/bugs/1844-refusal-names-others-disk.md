# Bug 1844: a refusal tells a tenant another customer's disk's name, and which files the host has

Status: fixed.

## How it showed

An outside test of the API attached its own disk at another's socket, and was told that disk's name. Outside the socket directories, a folder, a file and nothing gave three answers. A clone also showed the name of a parent beyond the prefix.

## Cause

The reasons were written for the operator, and given to whoever asked.

## Fix

One layer of the API gives a token with a prefix the same sentence for every socket that can't be served, and logs the real cause. So a reason that is added later, or comes from an older node, is covered too. A parent beyond the prefix is shown as `(hidden)`.

A tenant now needs the operator to learn why its socket was refused.

## Tests

`a_tenant_is_told_no_other_disks_name_and_nothing_of_the_hosts_files`. It fails with 0.2.0's binary. The outside test's script no longer shows the bug.
