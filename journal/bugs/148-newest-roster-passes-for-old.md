# Bug 148: a power cut soon after a node returns from being out stops logs that lost nothing

Status: fixed.

## How it showed

In seed 2624 of a sweep, a node was cut off until it was `out`, and came back. Twelve seconds later the power failed. All six nodes started on their own folders, but two shards of the catalog could never be taken over, and `status` advised `accept-loss`.

## Cause

It came with the first fix of [bug 127](127-keeper-restored-long-ago.md). The returning node took its logs back before it had heard the new epochs, and moved them onto itself by the old one, whose number it put in the roster.
The epoch then recorded its return. So the newest roster named a node from before an absence, and was known to be old. Nothing moved the log again, since the set was right.

## Fix

- A writer makes no move by an epoch that is older than its roster's (`Shared::place`).
- A roster that is known to be old doesn't fit, so its log is adopted and health waits. A writer that finds the set right notes the present epoch in it. That covers a log which never had the node, and so has an early epoch.

Tests later broke both parts, which have been replaced: the first in [bug 285](285-returning-gateway-misdates-a-log.md), and the second in [bug 280](280-deposed-writer-dates-old-roster.md).

## Cost

A move waits until its writer has fetched the epoch.

## Tests

`a_power_cut_soon_after_a_writer_returns_from_being_out_stops_no_log` failed without the fix, on one of its seeds. The two parts weren't taken out one at a time.

## Attack

A review read the fix, and ran nothing. A weak takeover refuses a roster that is known to be old, so no new writer can date one again. A set that is right has no node that is `out`, so a new date always makes its roster fit.
A forced epoch's number leaps, so a move waits only until the epoch is fetched. An evacuation can still date a roster by an older epoch, which the second part then mends. Its two suspicions became bugs 280 and 285.
