# Bug 4555: the dashboard's title stays "Healthy" when its node has stopped

Status: open.

Harm: report.

Known issue: **Dashboard.** If the serving node stops, the browser tab's title still says "Healthy". Look at the page itself, which says that it is out of date. No test repeats it.

## How it showed

In an outside test of the dashboard in Chromium, by a model, on six nodes.

## Cause

It wasn't traced.

## Fix to try

No fix has been tried. Mark the title as stale whenever the page is.
