# Bug 14: `accept-loss` also gives up any keeper that restarts while it runs

Status: fixed.

## How it showed

Three hosts didn't return from a power cut, two of them keepers of a disk. Its third keeper restarted during `accept-loss`, or had a hung drive. The command succeeded, health was `ok`,
and a saved write read as its older value, though only two of its copies were lost.

## Cause

A salvage took every node that wasn't `up` for given up. So did the proofs that a staged object or a log is gone for good, which skipped nodes that are `out`.

## Fix

The command removes the nodes that it names, and nothing else stands for the operator's word. A salvage waits for every witness that hasn't been removed (`Logs::judge`).
`is_gone_for_good` and `find_logs` ask every member. The command is refused if any member that it doesn't name is silent, even one that is `out`, and it takes the names as arguments.
Without any it names the nodes that are silent at that moment, as it always did, and prints them.

## Cost

Availability: a salvage waits for a keeper that is restarting or stalled, and the command then ends as unknown and must be repeated. A silent node that is `out` must be started or named.
After a catalog shard was salvaged, a survey also waits for nodes that are `out`. Format: the epoch counts accepted losses, and keeps the names that they removed.

## Tests

In the simulator's `salvage::given_up`: `a_keeper_that_restarts_during_accept_loss_is_not_given_up`, `a_keeper_whose_drive_hangs_during_accept_loss_is_not_given_up` and
`a_silent_node_that_is_out_must_be_named_too`, with the control `a_keeper_that_stays_well_during_accept_loss_keeps_its_write`.

The three failed without the fix. The original script now ends the first command as unknown, and reads the saved write after the second.

## Attack

A review ran a node falling silent between the preview and the command. With names it is safe; without, it is [bug 131](131-bare-accept-loss-takes-a-restarting-node.md).
It also restarted both surviving keepers at some 600 moments of the command, and repeated that. Every saved write was there.
