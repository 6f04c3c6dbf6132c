# Bug 1001: a later folder's unfinished proposal removes a running node

Status: fixed.

## How it showed

It was found by reading, as a way round [bug 910](910-later-folder-before-the-era.md)'s fix. A voter's later folder is of the restored epoch, and has accepted a removal that the restore undid.

## Cause

Paxos decides an accepted proposal again, since it may have been decided. The nodes that it removes may have saved writes since the restore.

## Fix

Five voters, none of them seated, hold such a proposal back while fewer than three have it and a node that it removes is running. Disks go on, and `status` says to empty the voter or stop the node.
Dropping the proposal was only thought through: after two rollbacks it may really have been decided.

If the node is off, the removal is carried out. That is an ordinary `member remove` which a power cut interrupted.

## Tests

`a_proposal_that_one_voter_remembers_removes_no_running_node`.
