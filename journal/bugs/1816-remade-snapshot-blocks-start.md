# Bug 1816: a remade snapshot blocks a VM's start

Status: fixed.

## How it showed

An outside test of clients and connectors found it. The start failed with "something is listening there already".

## Cause

The deleted snapshot's socket stayed, and nothing replaced it.

## Fix

An `attach` replaces a socket that has no client and was given for the same name, which the caller could have detached anyway.

## Tests

`a_domain_starts_again_with_another_user_and_a_remade_snapshot` fails without the fix. The script that first showed the bug no longer does.
