# Bug 4552: after nodes return, the dashboard shows an empty cluster as full

Status: open.

Harm: report.

Known issue: **Dashboard.** For up to 30 s after several nodes return, the dashboard can show "Healthy" beside "100%" used and "Free ≥ 0 B". Wait, or use `kelpie df`. No test repeats it.

## How it showed

In an outside test of the dashboard in Chromium, by a model, in 2 tries of 2. Four nodes of six were killed, and started 20 s later. It lasted 28 s, while `df` had 0% used.

## Cause

Space is asked for every 30 s, even when nodes have changed state. No change has confirmed that.

## Fix to try

No fix has been tried. Ask again whenever a node's state changes.
