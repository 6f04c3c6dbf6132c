# Bug 382: some removals that lose nothing need `--yes`

Status: open.

Harm: error.

Known issue: **Commands and health.** `kelpie member remove` asks for `--yes`, though nothing is at stake, if the one voter that it leaves has just rebooted, or if other voters have just started on copies of their data directories. Check what the refusal names, and add `--yes`.

In full: `kelpie member remove` needs `--yes`, though nothing is lost, if it leaves one voter and that has just been rebooted, as when one host of three returns from a power cut, or if it makes three with nodes that have just started on fresh copies of their folders. `status` says that the command may ask for that, and the refusal says what to check.

## How it showed

In a review of bugs [281](281-removal-beside-restored-keepers.md) and [282](282-last-voter-removes-the-others.md), which have this among their costs, as does [130](130-removed-a-second-time.md). [C8](../../docs/promise-list.md) says that only a removal which could lose data or stop a VM needs `--yes`.

## Cause

The two halves of C8 can't both be kept. In one history the power of three hosts fails at time T, and only n0 returns. In the other, the volume of n0 is snapshotted at T, the cluster grows and guests write, and then n0 goes back and hears nobody.
It has the same bits in both, and gets the same command. Going on is harmless in the first, and takes every disk back in the second. A fresh copy of a folder stands to an old one in the same way.

## What was tried

Going on without `--yes` was the behaviour until those fixes, and lost data.

## Cost

The second command.

## Tests

`former_members::the_last_of_three_hosts_removes_the_others_without_yes_after_a_power_cut` is expected to fail. `the_last_of_three_hosts_needs_yes_to_remove_the_others_only_if_it_was_rebooted` goes on with `--yes`, and reads the data.
