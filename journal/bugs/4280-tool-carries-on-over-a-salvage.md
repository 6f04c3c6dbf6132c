# Bug 4280: a tool's connection outlasts an `accept-loss` that lost its writes, and an import has a hole

Status: fixed.

## How it showed

In an outside test of the gateway, by a model. Two keepers were down while a tool wrote through a gateway-only node, and a checkpoint took that write up. The other three were lost, the two returned, and the loss was accepted.

The open connection then read zeros for the saved write, with no error, and its later write was put back: 4 runs of 4. `disk import` exited 0 with zeros in the image's middle, in 2 of 2. That breaks D19 and D21.

## Cause

A salvage ends an attachment only by ending its reservation, and a tool has none. `DiskState::resume` compared the log with the old session's tail alone, so it appended that over the gap.

## Fix

`resume` ends the attachment if the old session's checkpoint has a later write of it than the log now has. The tool gets errors, and its URL has ended with the salvage. The same holds for a log that a restore has taken back.

Having every salvage end the attachment was only thought through. It changes what a record folds to, and would also end a tool whose gateway can still save every lost write again.

An import doesn't look at its draft's history before it names it. A loss after its last write has been answered is like one just after the import, and costs the same writes.

## Tests

`salvage::tools::` in the simulator read zeros before the fix. The model `failed_writes` has a counterexample without `EndAtGap`, and the state has a unit test.

The outside test's script no longer shows it on real nodes: the connection's reads fail, and the import exits 1.
