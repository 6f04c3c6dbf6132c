# Bug 160: after a power cut, hosts that have a saved write's last copies are not said to

Status: fixed.

## How it showed

By reading, during [bug 143](143-false-last-copies-after-a-power-cut.md)'s fix, and then in the simulator. The power failed just as a checkpoint committed, and the three homes of a new object stayed away.
The stakes listed no last copies. Once the three were given up, the write was an error.

## Cause

A checkpoint is a record first, and becomes the keepers' mark a moment later. A takeover starts from the newest such record, and replays nothing that it covers. The examination went by marks alone, and so took those writes to be safe in the log.

## Fix

`Logs::newest_checkpoint` merges the records of the keepers that stay as a takeover does, without fencing them, and gives the newest checkpoint among them. The examination starts from that.

## Cost

See bug 143.

## Tests

`stakes::a_write_is_at_stake_from_the_moment_that_its_checkpoint_commits` closes in on that moment, and checks at each cut that the warning is given exactly when the write is lost. It failed without the fix.

## Attack

See [bug 143](143-false-last-copies-after-a-power-cut.md#attack). No loss went without a warning.
