# Bug 4204: a node's only drive hangs, or fails every read, and health stays `ok`

Status: fixed.

## How it showed

An outside test of repair, by a model, hung a node's only `drive` while nothing was written to it. Health was `ok` in 40 polls of 40, and nothing was rebuilt. With two more hosts destroyed, a flushed block gave an error.
A drive that failed every read did the same, also with the default settings.

## Cause

The probe found the fault, and `leave_aside` threw that away, since the last drive has to go on serving. The node's own watch looked only at writes. A data directory that was the only store wasn't probed by reading at all.

## Fix

The last drive still serves, since a read may yet work, and it may have a last copy. But after three bad probes in a row, or 3 s of hanging, it has an **ailment**, until three probes in a row are right.
It is then reported as `stalled`, which every release's `status` already counts against health. The node's watch takes it for a stall, and so asks to be down at its second look. A lone data directory is probed like any drive.

That would have put busy hosts out, so it came with [4205](4205-busy-hosts-are-marked-down.md) and [4206](4206-busy-drives-are-called-stalled.md). [The journal](../busy-or-hung.md) has the rule.

## Cost

With the default settings, one more synced write and read of a page each second on a busy node, and every 3 s on an idle one.

## Attack

An outside test of that fix, by a model, paused seven hosts' only drives for 7 s, four times. Hosts were marked down 8 times, after their drives were back, since an ailment outlasts its cause by three probes. Now one right probe keeps the node from going down, and only its return takes three. `a_last_drive_that_pauses_for_seven_seconds_costs_no_epoch` has that.

## Tests

`fitness::an_idle_node_whose_last_drive_hangs_is_repaired`, `a_node_whose_last_drive_fails_every_read_is_repaired` and `a_node_whose_last_drive_returns_rubbish_is_repaired`, with the data directory, one drive and two.

They weren't run without the fix.

The outside test's script no longer shows it, in one run with the hang and one with failing reads.
