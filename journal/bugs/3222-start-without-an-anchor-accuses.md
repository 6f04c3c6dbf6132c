# Bug 3222: a start that can't use its anchor has the folder accused at the next boot

Status: open.

Harm: error.

Known issue: If `anchor` isn't set and its default folder is read-only, a node starts without it. If the host then boots with that folder writable again, its sound data folder counts as old. Three such hosts take `accept-loss`, which finds every write. Restart the node once the folder is writable, before any reboot. No test repeats it.

## How it showed

[An outside test](../folder-checks.md) remounted the system drives of three of five hosts read-only, restarted their nodes under load, and cut the power. Health was `ok` until then, and the only warning said that a power cut could take `confirm-voter`. All three were accused, and every log waited for `accept-loss`. No write was lost.

If the drives were still read-only after the cut, nobody was accused.

## Cause

A start draws a new stamp even with nowhere to save it, so that an anchor which turns up again doesn't take that start for its own. The folder is then ahead of its anchor, and a stamp can't say which of the two is the later. Promise D29 says that no power cut makes a host think that it has gone back.

## Tests

The simulator's hosts always have a place for an anchor.
