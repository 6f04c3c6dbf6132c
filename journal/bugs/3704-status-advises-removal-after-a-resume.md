# Bug 3704: after `cluster resume`, status advises removing hosts that nothing waits for

Status: open.

Harm: report.

Known issue: After a power cut in a large fleet, `status` can call disks stopped, and advise `member remove`, for two minutes after a `cluster resume` that has sufficed. Wait while the count of stopped logs is falling. No test repeats it.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md), two hosts stayed away, and `cluster resume --yes` exited 0. For the next 103 s health was `unavailable`: "N logs can't be taken over, so their disks are stopped. They wait to hear from" those hosts. The next step was `member remove` of all their nodes.
N fell from 3,565 to 470 in 16 s, and then by about five a second to none, with no command. When it was 52, the disks that we looked at were all those of the absent hosts' own VMs, which nobody was opening.

Before the resume, from 10 to 15 s after the cut, the first problem advised `cluster confirm-voter`, though only 2 of 249 hosts were missing. Among ten machines it didn't.

## Suspects

A keeper may go on reporting a log as stranded until its adoption is tried again, and adoptions queue in congestion. The voters may not yet have heard nine tenths of the hosts. Neither was traced.
