# Bug 1713: a power cut that leaves unreadable sectors stops every disk

Status: partly fixed.

Harm: stop.

Known issue: **Power cuts.** If a power cut leaves unreadable sectors in keepers' logs, disks can stop. That also takes an emptied host, or a cut that interrupts a resume or a start with `--trust-drives`. Run `kelpie cluster accept-loss` to see what is at stake, and then add `--yes`.

## How it showed

An outside test of drives cut the power of five hosts during one unanswered write, so that its torn pages gave errors on three keepers. All 23 logs stopped, in five runs of five.

## Cause

`Replay::finish` took a bad page after the last good frame for damage to the whole keeper, since it may hide a frame. Three keepers write at the same moment.

## Fix

In a [blanked](../last-frames.md) segment, a bad page matters only where a frame could begin, and there it is a doubt and no loss. A weak takeover passes over doubts if no seat of the set is lost, and otherwise counts them as lost, as it did before.
For that it must hear of them, so from format 11 it asks with a new call, `AskWithEnd`. In format 10 the bad page is still damage.

A start also gave up on a file with over 64 bad pages, and a frame can have 1,024. That many are now borne after the last good frame, if nothing that was sealed is missing. They are tried together, since each took over a second to prove.

The cost is that three drives which each destroy the same answered last write [go unnoticed](../../docs/internals/rollbacks.md#the-same-last-write-lost-on-three-keepers).

## What is left

An outside test of the fix cut the power of five hosts with `--trust-drives` again and again, within seconds of each boot. Logs stayed stopped in 7 of 8 runs, and `accept-loss` lost nothing in the 3 that tried it. Without the flag, 36 cuts passed.
By reading, an attested takeover excuses a keeper in doubt. If it is cut short, that seat counts as a loss, as in bug [1560](1560-a-loss-after-an-interrupted-resume.md), and then so does every doubt. No fix was tried.

Two keepers in doubt beside one emptied host stop a log too, though two emptied hosts are meant to need no operator. Those are the bits of a saved write that has lost all three copies, so right data comes first.

## Tests

`last_frames::disks_return_after_a_cut_that_leaves_the_sectors_in_mid_write_unreadable` was an expected failure. `last_frames_that_cannot_be_read_count_as_lost_beside_an_emptied_keeper` has the other side, in both formats,
and `ends::a_long_last_frame_may_be_all_on_bad_sectors_but_a_sealed_one_may_not` the limit. Those two weren't run without the fix. The model `last_frames` fails without `UnreadableIsADoubt` or `DoubtsCountBesideALoss`.
The outside test's script now ends with health `ok` 7 s after the cut, in one run.

`an_idle_disk_returns_after_such_a_cut_although_a_host_is_emptied_too` is expected to fail. The interrupted resume has no test.
