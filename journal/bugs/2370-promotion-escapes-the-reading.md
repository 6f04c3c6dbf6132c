# Bug 2370: damage in a staged write escapes the reading of its store

Status: open.

Harm: report.

Known issue: If a store comes back damaged just as a large write is written back, health can be `ok` with one copy of those blocks still damaged. The scrubber or `kelpie check --repair` mends it.

## How it showed

In the simulator's seed 387, a node restarted with its data file zeroed. It read its store and mended what it found, and health became `ok`. A check then found one damaged block in `d701/s256@58`. No read was wrong.

## Cause

The log shows a staged copy of that slot failing its checksum, never being mended, and nothing about `s256@58` until the damage was found again 32 s later.

The rest is from reading. Write-back moves a staged block into its object by reference, unread. `read_all_copies` lists each partition once, and takes a copy that has gone for sound. So a block that moves after its object's turn, and before its own damage is marked, is missed.

## What is left to try

Refuse promotions as `Unstaged` while a store is unread, so that the gateway sends the bytes. Or read a partition again if one of its staged copies has gone meanwhile. Neither has been tried. Each changes the schedule of most seeds.

## Tests

`kelpie-sim --seed 387` is expected to fail.
