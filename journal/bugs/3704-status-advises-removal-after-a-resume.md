# Bug 3704: after `cluster resume`, status advises removing hosts that nothing waits for

Status: open.

Harm: report.

Known issue: After a power cut in a large fleet, `status` can call disks stopped, and advise `member remove`, for two minutes after a `cluster resume` that has sufficed. Wait while the count of stopped logs is falling.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md), two hosts stayed away, and `cluster resume --yes` exited 0. For the next 103 s health was `unavailable`: "N logs can't be taken over, so their disks are stopped. They wait to hear from" those hosts. The next step was `member remove` of all their nodes.
N fell from 3,565 to 470 in 16 s, and then by about five a second to none, with no command. When it was 52, the disks that we looked at were all those of the absent hosts' own VMs, which nobody was opening.

Before the resume, from 10 to 15 s after the cut, the first problem advised `cluster confirm-voter`, though only 2 of 249 hosts were missing. Among ten machines it didn't.

## Cause

By reading: a keeper reports a log as stranded if it lacks a trusted quorum and a witness is silent (`Kept::obstacle`). That knows nothing of the operator's word, and a rebooted keeper isn't trusted until a takeover has seated it again.
So every log with an absent keeper counts until it is taken over. An idle one waits for adoption, and in congestion a node adopts one log at a time.

The advice to `confirm-voter` wasn't traced. The voters may not yet have heard nine tenths of the hosts.

## Why it is open

A keeper knows only of its own attestation. To take the others' for granted would hide logs that really are stranded, and `accept-loss` goes by the same list. Untried: `status` has every node's attestation, and could pass those on when it asks the keepers.

## Tests

`slow_hosts::a_resume_that_suffices_ends_the_advice_to_remove_hosts_in_congestion` is expected to fail. With ten nodes, 60 idle disks and round trips of 80 ms, removal is advised 10 s after the resume, and logs are called stranded for about 20 s more.
