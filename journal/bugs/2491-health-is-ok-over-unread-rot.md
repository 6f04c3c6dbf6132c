# Bug 2491: health is `ok` over rot that nothing has read

Status: open.

Harm: report.

Known issue: Health stays `ok` over a silently corrupted block until a guest, the scrubber or `kelpie check` reads that copy. By default that can take 14 days. Run `kelpie check` to be sure sooner.

## How it showed

[A comparison of the documents](../documents-and-promises.md). C6 says that health lags a fault by a few seconds at most, and the audit's page excepts this.

## Why it stays

A drive gives no sign of rot until the block is read, and reading 20 TB takes hours. So no rule can keep C6 here.

## Tests

`scrubbing::health_is_not_ok_over_rot_that_nothing_has_read` is expected to fail. It pauses the scrubber, whose round over so little data comes about every 20 s and could find the rot by luck.
