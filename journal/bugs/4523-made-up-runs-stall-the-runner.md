# Bug 4523: one customer's made-up runs stall the runner for everybody

Status: open.

Harm: stop.

Known issue: **Schedules.** A token with a prefix can give thousands of its snapshots a schedule's label, and so stall the runner and make other customers miss runs. Delete those snapshots, and revoke the token. No test repeats it.

## How it showed

In an outside test of tokens and bounds, by a model, in 2 runs of 2. With 6,000 such snapshots of one disk, each of its runs took the runner's only thread for seconds, and 474 MiB. Another customer got 8 runs of 30 (E4).

## Cause

Only read. Any token may set `kelpie/schedule`. `backup/src/schedule/expiry.rs` gives each snapshot the set of all later ones, and `policy.rs` walks those with no wait. Runs of a period to come never expire.

## Fix to try

No fix has been tried. Reserve that label for tokens with no prefix, and judge a disk's snapshots without a set for each.

The fix of [bug 4370](4370-run-of-fewer-disks-stands-in.md) changed those rules of expiry. This hasn't been rerun since.
