# Bug 4551: the dashboard's "Out of date since" jumps to the time of a click

Status: open.

Harm: report.

Known issue: **Dashboard.** While the serving node is down, opening a host or changing the sort moves "Out of date since" to the time of that click, above the old health. Use `kelpie status`, or another node's dashboard. No test repeats it.

## How it showed

In an outside test of the dashboard in Chromium, by a model, in 3 tries of 3, 15 s after the node was stopped.

## Cause

`turnPage` in `app.js` makes a new map of errors. No change has confirmed that.

## Fix to try

No fix has been tried. Keep the time of the last good answer across pages.
