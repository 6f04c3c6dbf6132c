# Bug 1785: with the packaged `listen` and IPv6 addresses in `join`, a node blamed the network

Status: fixed.

## How it showed

An outside test of situations that other systems' users have met.

## Cause

`0.0.0.0` is only for IPv4, so no route was found.

## Fix

The error names that cause, and the setting that works. A node doesn't listen on addresses that it wasn't given.

## Tests

A row of `a_node_advertises_no_address_that_it_guessed_or_does_not_listen_on`, which failed before. The script that first showed it no longer does.
