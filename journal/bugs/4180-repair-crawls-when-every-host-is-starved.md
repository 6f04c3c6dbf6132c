# Bug 4180: repair crawls when every host is short of CPU

Status: open.

Harm: stop.

Known issue: **Overload.** If every host is badly short of CPU while guests are busy, repair can slow to a few objects a second, and health stays `degraded` for minutes. Some data has only two copies meanwhile. Keep cores free for the nodes, or move VMs away. No test repeats it.

## How it showed

This is the part of [bug 3700](3700-repair-falls-behind-among-slow-hosts.md) that its fix didn't reach. With that fix, ten trials of the audit ran at once on 32 cores, beside the simulator's seeds and an outside test, at loads of 300 to 550. When we first looked, the hypervisor withheld nothing, and later 35 to 60%.
Of the 21 that ended, 16 missed their 120 s for recovery. Two of those also failed a request too early, and one missed its time for a takeover; those weren't looked into. None had a wrong answer. In the two logs that we read, about 200 objects took 100 s, and the count never stood still.
An outside test twice saw health stay `degraded` for 300 s, also on starved machines, once before that fix and once after. Four at a time on twelve cores of another VM, the audit's trials passed.

## Suspects

None has been tried. Beside guests, the pace is a third of the measured speed, down to 64 KiB a second, and a starved host measures its own waits for a core. A `recovery` rate that the operator sets takes the place of that pace, so setting one would tell.
0.3.0 was never run under such a load, so a regression isn't ruled out.
