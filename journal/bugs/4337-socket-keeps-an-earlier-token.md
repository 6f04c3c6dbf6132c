# Bug 4337: after going back and upgrading again, a snapshot's socket ends with an earlier token

Status: open.

Harm: security.

Known issue: If a host goes back to 0.4.0, another token attaches a snapshot at the same socket, and the host is upgraded again, revoking that token leaves the socket open. Repeat the attach after the upgrade. No test repeats it.

## How it showed

An outside test of [the fix of bug 4331](4331-emptied-node-forgets-a-sockets-token.md), by a model, on real nodes.

## Cause

The file beside the socket has the last word, and 0.4.0 updates only the one in the data directory.

## What is left

No fix has been tried. Giving the data directory the last word would move the fault to a restored one. Both records have an epoch, so the later could win.
