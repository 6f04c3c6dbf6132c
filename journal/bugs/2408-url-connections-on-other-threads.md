# Bug 2408: with several gateway threads, connections by URLs escaped their limit in the simulator

Status: fixed.

## How it showed

When the simulator's scripts were run with eight gateway threads, the test of bug 2489 opened connections without end.

Real nodes never had it. Before the fix, with eight threads and 1,024 descriptors, a URL of each of six disks got exactly its 96 connections.

## Cause

A handle that moved to its disk's thread left its terms behind: its share of the connections, and the signal that its token has ended. They lasted for as long as the call that had moved it.
Both front ends stay in that call until the client leaves. The simulator's returns from it with the handle.

## Fix

The terms move with the handle, so nothing depends on how a front end waits. It costs nothing.

The other shares were read. A URL's place stays in the node's table, and those of transfers, calls and listings stay with the API's own tasks. None is in a handle.

## Tests

`tokens::nor_can_it_with_several_gateway_threads` failed without the fix.
