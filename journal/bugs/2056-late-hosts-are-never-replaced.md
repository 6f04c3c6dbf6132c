# Bug 2056: hosts that answer seconds late stay up, so two more failures stop the cluster

Status: fixed.

## How it showed

An outside test of [bug 1582](1582-a-fleet-falls-behind.md)'s first fix delayed two of seven hosts by 6 s. They kept their votes and seats. Killing two others then stopped every disk, where 0.2.0 had replaced the slow pair and lost no time. No release had this.

## Cause

That fix counted any answer of under 10 s, a figure that I took from the probes. But in a calm cluster calls give up after about 1.5 s, so such a host was up and useless.

## Fix

Heartbeats get exactly the slack that calls do. That is none unless most peers are slow.

## Tests

`overload::in_a_calm_cluster_hosts_that_are_too_slow_for_calls_are_marked_down`. The first fix's own test had required the opposite.
