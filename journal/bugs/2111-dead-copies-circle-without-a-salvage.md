# Bug 2111: health stays degraded while homes pass dead copies round, with no salvage

Status: fixed.

## How it showed

In the simulator, at seed 2238 of 65094bf1: "not healthy after 120s ... recovery has 22 partitions to compare, and up to 131 objects to copy". The seed has a lossy network, and each node serves one fetch at a time.

## Cause

That of [bug 950](950-homes-pass-a-dead-copy-to-and-fro.md), whose fix held only once a loss had been accepted. A home that has fetched a dead copy hands it to one that has freed it, and then frees its own. The other does the same.

In the run's last 76 s, 2,287 of 2,569 fetches were of copies that the target lacked altogether, among only 771 objects. One inode page was fetched 12 times in 105 s by three homes, and was absent each time.

[Reading before a drop](../dropping-copies.md) was the first suspect, but the surplus copies had gone after 34 s. Whether it makes the loop likelier wasn't measured.

## Fix

A node whose doubt comes from a fetch always audits the copies that a home lacks altogether before it hands them on. An audit frees only on a committed checkpoint's proof, and a copy that it can't judge is handed on as before. No format changed.

That second-hand repair now waits for an audit. The first source's doesn't. The cost on real drives wasn't measured.

Each of these was switched on in the failing run, as its faults ended:

| Change | Healthy after |
|---|---|
| Audit before handing on (chosen) | 89 s |
| No doubt after a fetch from another home, which weakens [bug 7's fix](07-fetched-copy-not-passed-on.md) | 105 s |
| The same, only for copies that were behind | over 120 s |
| Ask a node for no more fetches than it admits | over 120 s |

## Tests

At 65094bf1, seed 2238 fails without the fix and passes with it. Applied from the start, the fix also changes the seed's faults, so the table is the better evidence. There is no scripted test.
