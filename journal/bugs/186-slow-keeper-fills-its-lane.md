# Bug 186: a slow keeper with very many logs being taken over seems silent

Status: fixed.

## How it showed

In the swarm's seeds with scaled-down bounds, where a lane has 8 to 32 places, and one drive's syncs take 5 s. For five minutes shards had no owner, and `status` said "not answering" of a node that ran. It hasn't been seen with the standard bounds.

## Cause

Fences, briefs, installs and votes keep their places in the control lane until their syncs end. Pings, reports and the first step of a takeover queue behind them, and time out.

## What was tried

The questions that [bug 48](48-slow-keeper.md) added were moved to the probe lane, and a node that answers those is no longer given up for unanswered pings. That wasn't enough. Calls that wait for a drive need a lane, or a share of one, of their own.

A limit at the caller was built, which gave the log's synced calls half of each lane. The test failed as before. By reading, votes then fill the rest: each `status` sends a slow voter four copies of a probe, and they keep their places after the caller has given up.
It wasn't kept. The limit must be at the node that answers, and a copy that is turned away there mustn't end the wait for an earlier one.

## Fix

Fences, briefs, installs, pointers, dismissals and votes have a lane of their own, `Lane::Synced`. A slow drive can fill that, and pings and reports still get through.

## Cost

One more dedicated connection to a peer that gets many such calls.

## Tests

`slow_keepers::a_slow_keeper_still_reports_with_more_logs_than_its_lane_has_places` has a control.
