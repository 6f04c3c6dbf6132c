# Bug 2331: pings to holders halve the rate of an overloaded cluster

Status: fixed.

## How it showed

In the simulator, while looking for the causes of [bug 1582](1582-a-fleet-falls-behind.md). Twelve nodes had a hundredth of a core each, and each disk one small request under way.

| Disks | Requests a second | Pings for each | Longest wait, s |
|---|--:|--:|--:|
| 48 | 441 | 0.02 | 1.1 |
| 1,200 | 229 | 2.13 | 17.8 |
| 1,200, with the first fix below | 484 | 0.05 | 8.6 |

## Cause

A gateway pings a holder that it waits for, to tell a frozen one from a busy one. It did so every 3 to 125 ms, whatever the round trip. So the slower the cluster, the more pings each write cost, which slowed it further.

A trace showed a second loop. A ping was dropped after 250 ms, so a round trip that had jumped beyond that was never learnt. Every holder then stayed suspect, and was probed and pinged ten times a second, with no load at all.

## Fix

- Pings are a round trip apart, and a holder that has answered gets none for four.
- A late answer counts, and no holder is overdue within four round trips.
- The longest pause between pings or probes of one holder grows with the cluster. 600 gateways could send one late holder 10,000 a second.

Where round trips are under 0.75 ms, a frozen holder is suspected as soon as before. On a longer network it takes up to four round trips more.

## Tests

`short_of_cpu::overloaded_hosts_do_not_spend_their_cpu_on_pings`. Without the fix it had 13,278 pings for 10,642 writes.
