# Bug 4180: repair crawls when every host is short of CPU

Status: open.

Harm: stop.

Known issue: **Overload.** If every host is badly short of CPU while guests are busy, repair can slow to a few objects a second, and health stays `degraded` for minutes. Some data has only two copies meanwhile. It can stay slow for minutes after the load has gone. Set a rate with `kelpie recovery limit`, keep cores free for the nodes, or move VMs away. No test repeats it.

## How it showed

This is the part of [bug 3700](3700-repair-falls-behind-among-slow-hosts.md) that its fix didn't reach. With that fix, ten trials of the audit ran at once on 32 cores, beside the simulator's seeds and an outside test, at loads of 300 to 550. When we first looked, the hypervisor withheld nothing, and later 35 to 60%.
Of the 21 that ended, 16 missed their 120 s for recovery. Two of those also failed a request too early, and one missed its time for a takeover; those weren't looked into. None had a wrong answer. In the two logs that we read, about 200 objects took 100 s, and the count never stood still.
An outside test twice saw health stay `degraded` for 300 s, also on starved machines, once before that fix and once after. Four at a time on twelve cores of another VM, the audit's trials passed.

An outside test at the limits of load, by a model, then showed it on real nodes in 3 runs of 3 (S12). Six nodes on two cores, beside guests whose longest wait was under 2 s, repaired a lost host at 4 MiB/s in all, in chunks of 12 KiB. With `recovery limit 100M` they made 17 MiB/s, at no clear cost to the guests. On four cores it was 9 and 38 MiB/s.
0.3.0 was never run under such a load, so a regression isn't ruled out.

## Cause

The pace, as the nodes' debug log confirms. Waits for a core make `Ceiling` (`holder/src/recovery/ceiling.rs`) find the way full, at the best rate seen so far, and recovery gets half of that. `beside_guests` also shrinks chunks to a millisecond of that speed, and each chunk still waits up to 18 ms at each end.
Each repeated finding is held longer: 15, 60 and then 240 s. In one run repair stayed at 8.2 MiB/s for 35 s on idle cores, and ran at over 95 once the hold was up.

## Fix to try

No fix has been tried. Keep chunks at full size under a ceiling, as is done for `headroom`, and give the ceiling the same floor of 10 MiB/s. Drop a finding once chunks' round trips are back near the quickest.
