# Bug 3705: checking a fleet, or looking it over, takes many minutes

Status: open.

Harm: error.

Known issue: **Commands and health.** With 40,000 disks, `kelpie check --quick` takes about four minutes, and after a power cut health stays `degraded` until every disk has been checked for missing objects. Allow for that in scripts that wait for `ok`. No test repeats it.

## How it showed

After [the run of 600 nodes](../fleet-at-its-size.md), with no load but the audit's and the end of a repair, `check --quick` did 9,435 disks in its first minute. It was stopped after 105 s. The survey began when repair had ended, seven minutes after the cut, and hadn't ended 50 s later, when the run did.
Among 30 nodes, `check --quick` took 40 s for 2,010 disks and 1.8 million objects, and a full check hadn't ended after 60 s.

## Tried

The command took at most 64 disks at a time, and the search for leaks 64 nodes. Those are now 240, and a whole fleet. **No gain has been shown.** Among 30 nodes a disk took 0.4 s, which would give 160 a second at the old limit. Among 600 it took 1.5 s, and gave 157.
One node deals out every disk, and may be the limit. So may the pauses for copies that were still catching up. The wider search for leaks hasn't been run on over 64 real nodes.
