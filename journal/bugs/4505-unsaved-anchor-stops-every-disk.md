# Bug 4505: after a power cut, one anchor that can't be saved stops every disk, while `status` says that disks are served

Status: open.

Harm: stop.

Known issue: **Power cuts.** With the default anchors, if one voter's anchor can't be saved after a power cut, no disk is served. `status` names the anchor, but says `degraded` and "Disks are being served", and gives no next step. Run `kelpie cluster resume`. No test repeats it.

## How it showed

In an outside test of membership, by a model, in 2 runs of 2, with one voter whose system drive refused writes. `confirm-voter` exited 3 with "too few nodes answer", and `cluster resume` ended it at once. An alert on `unavailable` doesn't fire (S13, O13).

## Cause

Only read. A voter that waits for its anchor is silent to rounds (`membership/src/acceptor.rs`), so nothing is `unconfirmed`. It isn't `mute` either (`node/src/health/status/resume.rs`), so no `resume` is advised. Voters that lack evidence withhold takeovers, and `is_unavailable` counts only those that await hosts.

## Fix to try

No fix has been tried. Count a node with an anchor's problem as mute, and count the voters that withhold takeovers for either reason.

The fix of [bug 4283](4283-disks-fail-while-the-voters-wait.md) is for a related case, in which disks did open. This hasn't been rerun since.
