# Bug 4554: the dashboard's search ends at 50 disks with no word, and misses new ones

Status: open.

Harm: report.

Known issue: **Dashboard.** The dashboard's search shows at most 50 disks without saying so, and can miss a new disk for about 30 s. Use `kelpie disk list`. No test repeats it.

## How it showed

In an outside test of the dashboard in Chromium, by a model. A search for a word that 97 disks had ended at 50. One for a disk that had just been made said "No disk has that in its name" for 29 s.

## Cause

It wasn't traced.

## Fix to try

No fix has been tried. Show a count of the rest, and fetch the list again before saying that no disk matches.
