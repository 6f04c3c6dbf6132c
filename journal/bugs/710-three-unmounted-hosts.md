# Bug 710: three hosts that start before their data file system is mounted lose saved writes

Status: open.

Known issue: three hosts that start before their data file system is mounted replace themselves, and their real folders then lose their logs, so saved writes can be lost. Keep a node from starting unmounted, as the runbook says under "A dead data directory".

## How it showed

A tester cut the power of eight hosts, and started three that weren't voters on an empty mount point. They replaced themselves at once. Mounted and restarted, their intact folders rejoined unasked, and erased their logs.
After the `accept-loss` that `status` then asked for, six of six flushed writes read as the older data.

## Cause

The voters admit any number of empty folders in members' places, as long as at most two are voters. A replacement is final, so the third one gave up the last copy of some records, on no evidence but an empty folder.

## What was tried

A rule was built by which the voters don't replace a third host's folder while the epoch's losses list two other hosts' that were replaced. That node waits, and `status` advises mounting its folder, or `member remove`.
It saved every write in the tester's script and in the simulator, and 288 seeds of the swarm passed. Two tests that empty three hosts before health is ok had to follow the advice.

It was left out because ten of the membership's own tests failed with it. The likely reason is that they replace voters one after another, with no surveyor to clear the losses between. That wasn't confirmed. The rule looks right, and those tests would need such a step.

The tester also suggested not erasing logs unasked. That wasn't built: a replaced folder's logs can never count again. [Bug 711](711-unmounted-beside-a-dead-host.md) is what the rule would leave.

## Tests

`three_hosts_that_start_unmounted_lose_no_saved_write` is expected to fail. It passed with the rule.
