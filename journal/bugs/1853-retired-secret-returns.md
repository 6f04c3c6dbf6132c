# Bug 1853: a retired secret is in force again after a restart on the old file

Status: fixed.

## How it showed

An outside test of the operator's tools changed the secret, put the old file back as configuration management would, and restarted the nodes. Health was `ok`, the retired secret deleted a disk, and the present one was refused.

## Cause

A keyring is never empty, so `Keyring::retire` kept a retired secret if it had no other.

## Fix

The keyring is worked out whole from the files and the epoch, and never has a retired secret. A node that is left with none exits, and names the file. That is checked before it sends a heartbeat or lets a peer in. Retirement also follows each epoch at once, where it used to wait for the next reading of the files, which a hung drive could put off for ever.

Such a node stays down until its file is put right. Until its folder is open, the API takes the file's secret, but only says that the node hasn't joined.

## Tests

`a_node_that_has_only_a_retired_secret_does_not_start` waits for the node's exit, puts the files right, and reads a disk back. With 0.2.0's binary it was still waiting for the exit after a minute, and was stopped. The outside test's script no longer shows the bug.
