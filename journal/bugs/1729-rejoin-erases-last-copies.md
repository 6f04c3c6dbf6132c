# Bug 1729: `--rejoin` erases the last copies of a saved write

Status: fixed.

## How it showed

An outside test of the project's own suspicions removed two of a write's keepers, and emptied the third. The advised `--rejoin` erased the two logs that had it.

## Cause

A removed node's logs must never count towards a quorum, and erasing them was the easy way to ensure that.

## Fix

They are kept. Under the new id they fill no seat, but a takeover or a salvage reads their records. That costs their room until each log has gone on without them.

## Tests

`resuming::hosts_that_rejoin_keep_the_last_copies_of_a_saved_write` fails if the logs are erased. Two tests of `salvage::early_returns` read the older blocks before the fix, and now require every saved write.
