# Bug 3463: a late withdrawal from a removed node supersedes the next attach

Status: open.

Harm: error.

Known issue: If a node is removed while a disk is being attached there, the next `disk attach` or `disk migrate` of that disk can be refused as superseded, although nobody else has changed it. Run it again.

## How it showed

`kelpie-sim --seed 136 --chores`. An attach at n2 began at 5.5 s, and n2 was removed at 7.2 s. The client gave up on that copy, and its repeat through another node succeeded at 8.5 s. A forced attach elsewhere, begun at 9.0 s, was refused as superseded.

## Cause

This is by reading, and is the remainder that [bug 3500](3500-late-copy-withdraws-anothers-part.md) names. The first copy is still running. It finds its node removed, and withdraws its own part under a fresh ticket, which supersedes every command whose ticket is older. The refused command has changed nothing.

## What would fix it

Neither has been tried. The withdrawal could be a record that names the part's token, and supersedes nothing. Or a removal could end such parts itself.

## Tests

That seed is expected to fail. There is no scripted test yet, so write one before schedules shift.
