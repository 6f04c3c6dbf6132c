# Bug 3620: a running host whose address changes stays down

Status: fixed.

## How it showed

An outside test gave one of five running hosts a new address, as DHCP may. A minute later its node was still down, and nothing named the cause. A restart mended it. That breaks O12.

## Cause

A node that listens on every interface chooses the address that it advertises once, at its start.

## Fix

It looks each second whether its host still has that address. If not, and two looks in a row would choose the same other one, it stops as for SIGTERM and starts again in the same process (`kelpie/src/node/address.rs`). Its clients reconnect as after any restart.
If the address was given in `listen` or `advertise`, it is the operator's to change, and the node logs that it has gone and what to do.

Changing the address in a running node was only thought about. It is in the heartbeats, the epoch's entry and every URL, and the check against a copy of the folder goes by it and by the process's life together. A restart is the path that is tested already.

## Tests

`addresses::a_host_whose_address_changes_comes_back_by_itself`, with real processes.
