# Bug 4553: the dashboard says that the serving node doesn't answer, when it waits for others

Status: open.

Harm: report.

Known issue: **Dashboard.** When space and the list of disks wait for dead nodes, the dashboard says that the serving node doesn't answer, though it does. Go by `kelpie status`. No test repeats it.

## How it showed

In an outside test of the dashboard in Chromium, by a model, in 3 tries of 3, 40 s after three other nodes of six were killed.

## Cause

`api.js` uses those words for any timeout. No change has confirmed that.

## Fix to try

No fix has been tried. Say that those figures wait for other nodes, if the serving node answers its other calls.
