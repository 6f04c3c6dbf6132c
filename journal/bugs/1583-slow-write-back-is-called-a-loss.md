# Bug 1583: the survey takes slow write-back for a loss

Status: fixed.

## How it showed

On [ten machines](../worst-day.md), for 10 s, of five disks on the node that had [bug 1580](1580-a-near-holder-narrows-the-window.md). Health then became `ok`, and the closing check passed.

## Cause

By reading: `judge_region` in `node/survey.rs` calls a disk harmed if its write-back hasn't caught up in 20 s, and `survey` does so on any error. A write-back that waits for a lost page looks the same from there.

## Fix

The survey calls a disk harmed only if [the judge of losses](../judging-losses.md) says that a needed block is gone or on drives that are out of service, if the disk is stopped, or if all its log's homes say that they have none.
Any other disk that can't be finished is named in a sentence of its own, and still keeps health from `ok`.

## Tests

`false_losses::write_back_that_is_slow_is_not_called_a_loss`.
