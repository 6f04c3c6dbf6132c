# Bug 2801: three later folders bring an undone write back to a disk that a restore left stranded

Status: fixed.

A later folder has another start's stamp than [its anchor](../anchor.md), so its keeper counts as lost, and three make no quorum. `three_later_volumes_bring_no_undone_write_back` is the test. With later images of whole hosts, the same script brings the write back, which is [bug 3000](3000-hosts-that-go-back-whole.md).

The rest of this page is from before the anchor. Where it says a snapshot of a volume, that now takes the whole host.

## How it showed

Only in the simulator, with `--restores` and seed 201,872, at 762f5619 with the fix of [bug 2606](2606-a-stranded-log-stops-the-survey.md). Without that fix the seed has another schedule, and passes.

Among five hosts, a disk was made between the backups, and only n0's had its log. n0 and n4 then got later folders of the restored epoch, and were kept. The log stayed stranded until n2 got one too, six minutes later.
It was then taken over, and a block had a write from after the last backup. Nothing of that disk had been read or written since the restore.

## Cause

From the seed's log, and by reading: the three folders are a quorum, as in [bug 2278](2278-keep-brings-back-an-undone-disk.md). Only n0 could have [noted how far the stranded log went](917-later-folders-complete-a-stranded-log.md), and its folder was replaced.

## Why it stays

Nothing was tried. Three strays are beyond the [fault model](../../docs/fault-model.md), but the judge doesn't excuse them, so other seeds can fail in this way.

## Tests

No test repeats it.
