# Bug 4247: after a power cut, `check` and the survey take memory for every version that snapshots keep

Status: fixed.

## How it showed

In an outside test at the limits of size and count, by a model. `check --quick` of four disks with 42 snapshots each took a node to 714 MiB, against a bound of 576.

## Cause

The search for outrun objects worked out the pins of a whole region before it asked about any. That is about 140 bytes for each slot in each snapshot that changed it.

## Fix

With [bug 4245](4245-busy-disk-is-never-checked.md), it takes objects until they have a quarter of `Bounds::pins`, asks about those, and confirms what it finds before it goes on. That is under 10 MB for each region. The list of named objects still has one entry for each page of each snapshot.

## Tests

The flat model of `kelpie-inode` checks at every checkpoint that the pins come in pieces within the bound, and are the same as each inode's own. It tests the new code, so it couldn't be run without the fix, and no test measures the node's memory.

The outside test's script was run beside 0.4.0's: `check` took the node to 252 MiB, against 687, and both took 25 s. A second run passed too. In an earlier one, health wasn't `ok` 150 s after the power cut. That had half the cores that the script asks for, and shared them with 28 simulators, so starvation is suspected.
