# Bug 56: A host that boots before its network never starts its node

Status: fixed.

## How it showed

With the packaged settings and no route yet, the node exited with status 2, which the unit never restarts.

## Cause

Having no route was reported as a mistake in the configuration. And if `join` had the host's own name, which Debian maps to loopback, the node would start and advertise a loopback address.

## Fix

It exits with status 1, so systemd tries again every second. Loopback is advertised only if every `join` address leads there (`kelpie/src/node/address.rs`).

## Cost

None.

## Tests

`a_host_that_boots_before_its_network_fails_in_a_way_that_systemd_retries`, which fails without the fix. The original case now exits with status 1. No real systemd was run.

## Attack

A tester started a node with only loopback up. It exited 1 with `join` as an address, as a name that can't be resolved, and as either beside `localhost`. So it did with `--listen`, `--api` or `--nbd` on an address that the host didn't have yet. Nothing was found. No systemd was run.
