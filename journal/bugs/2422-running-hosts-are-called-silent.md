# Bug 2422: `status` calls running hosts silent, and advises removing them

Status: fixed.

## How it showed

An outside test of recovery saw it, and the simulator repeated it. One host of three was restored from before a power cut. Its `status` said "not answering: n1, n2", blamed UDP, and advised `member remove n1 n2`: the two sound hosts.
An emptied voter behind a broken link was "not answering" too.

## Cause

Reports, pings and heartbeats don't pass between eras. The membership's greeting does, but was used only to find emptied folders, and never goes round a broken link.

## Fix

One question, which may be relayed, tells whether a member without a report is silent, running, in another era or emptied (`membership/whereabouts.rs`). Only the silent are "not answering", and no removal names one that runs.
A node that disputes an epoch no longer blames UDP.

A node that can be heard, but not called by any way, is still "not answering".

## Two leads that didn't repeat

- The advice to confirm the voters was said to come and go behind a broken link (bug 440). It now held for 240 polls of 240.
- The same tester once saw `accept-loss` advised after two losses that mended by themselves. 40 random schedules of a restored host, an emptied one and reboots showed none once all had started, before the fix or after. This bug could explain it.

## Tests

In `advice::false_alarms`, `a_host_of_another_history_does_not_call_the_others_silent` and `advice_is_steady_while_an_emptied_voter_is_behind_a_broken_link` failed without the fix.
