# Bug 2057: on overloaded drives some gateways crowd the others out, whose guests get errors

Status: fixed.

## How it showed

`overload::busy_drives_cost_only_time` failed after an unrelated change had shifted its schedule. Other seeds had failed before [bug 1873](1873-deep-queues-collapse-a-gateway.md)'s fix too. The median write waited 4 s, and the slowest over 25.

## Cause

Write-back's window widens while transfers take under twice their base delay, and a node learns its base when it has little in flight itself. That includes the others' queues. In the failing run two gateways had windows of 5 to 16 MiB, and the rest mostly 1 to 4.
Their checkpoints took 1 to 2 s, against up to 17. That the wide ones had learnt longer bases is inferred.

## Fix

A transfer that takes over 250 ms always narrows the window. These are that test's load in the simulator:

| Window | Seeds | MB/s | Busiest gateway's writes to the idlest's | Longest wait, s |
|---|--:|--:|--:|--:|
| as it was | 3 | 13.0 to 13.1 | 1.8 to 3.0 | 15.7 to 25, with errors |
| always its narrowest | 3 | 11.5 to 11.6 | 1.1 to 1.2 | 13.4 to 16.3 |
| with the ceiling | 6 | 11.7 to 12.6 | 1.2 to 2.0 | 13.5 to 21.2 |

So it costs overloaded drives about 8% of their rate. With full links, six seeds' longest waits were 14.3 to 20.4 s, at the same rate as before. A gateway that was over 250 ms from its holders then kept only 1 MiB of write-back in flight, which was [bug 3703](3703-a-starved-gateway-fails-its-guests.md).
The narrowest window is fairest, but can't fill a fast link. No other ceiling was tried.

## Tests

That test, unchanged, and `window::tests::a_window_that_has_only_met_long_queues_stays_narrow`.
