# Bug 3500: a late copy of `disk migrate` detaches another command's part at a removed node

Status: fixed.

## How it showed

`kelpie-sim --seed 210 --chores`, at f58f8b96: an attach was refused as superseded, although nobody else was changing that disk. No data was harmed.

## Cause

A command that finds its node removed after its checks withdraws its part there. It did so by the node's name, with a forced detach under a fresh ticket.
A late copy of a migration that was long done got that far, and ended the part of a later attach. That detach superseded the next command. It took a name for an identity.

`disk attach` could do the same to an existing part of the same owner. `--follow` ends in one of those two commands. Its own detaches have tickets that come from the command's, so they are safe.

## Fix

A copy withdraws a part only if that has the token which this copy drew. It takes the detach's ticket first, and then looks whether the part is still there, so the detach can end no later one.

If an earlier copy made the part and then died, the part stays, and the answer is "unknown". `disk detach --force` ends it. That was already so for a repeat through a node that knew of the removal.

A copy that withdraws its own part still supersedes a command whose ticket is older. The simulator's judge doesn't allow for that, and was left as it is.

## Tests

`removals::a_command_that_finds_its_node_removed_withdraws_its_own_part_and_no_other` cuts the asked node off between its checks and the disk's writer, while the removal goes through.
