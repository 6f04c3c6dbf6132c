# Bug 2081: hosts that boot under one hostname stop the cluster

Status: open.

Harm: stop.

Known issue: Nodes without `host` that boot under the same hostname count as one host, which can stop every disk. Set `host` in `kelpie.toml`.

## How it showed

An outside test of situations that other systems' users have met.

## Cause

A member keeps its name when its hostname changes, but takes the new hostname as its host. Three nodes on one host can't save a write.

## What is left to try

Having a member keep the host that its stored epoch gives it was built, and undone. An outside test renamed a machine with two nodes, and emptied one. The machine then counted as two hosts, behind `ok`, and losing two machines needed `accept-loss`. That is worse than this stop.
Refusing to start under another hostname until `host` is given hasn't been tried.

## Tests

`addresses::members_that_boot_under_one_hostname_keep_their_hosts` is expected to fail.
