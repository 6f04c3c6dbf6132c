# Bug 143: after a power cut, a harmless removal is said to take a disk's last copies

Status: open.

Known issue: if the power fails while a disk is being written back, and one host then stays away, above all if another is rolled back or emptied, the `member remove` that `status` advises may be refused, saying that the host has the disk's last copies when it hasn't. With `--yes` nothing is then lost, but the warning can't be told from a true one.

## How it showed

In 2 of 21 trials with four real nodes under load, each time after a power cut of all four. One host was gone, and another was rolled back in one trial and emptied in the other.
`member remove` exited 1 and listed one disk in `last_copies`, in the second trial at every try for 35 s. After `--yes`, every byte was right and `check` found nothing.

At 8cfc595 it came five times, in 3 of 11 trials on four to seven nodes. Once, no second host had been rolled back or emptied. That case wasn't traced, has no test of its own, and may have another cause.

## Cause

Two hosts are lost, and the others have restarted with no epoch agreed since, so each disk is examined. `look_for_copies` (`node/src/stakes/holdings.rs`) asks for an undamaged copy of all that the newest checkpoint names,
and of every staged object that the log points to from that checkpoint's horizon on. But a write-back changes objects *before* its checkpoint commits. A takeover allows for that, and the examination doesn't. The simulator shows two ways:

1. **A promoted write.** Write-back has moved a staged write's blocks into their real object, and the staged object has gone with that. The log still has the pointer, so the staged object is looked for, and counts as lost. A takeover finds the blocks in the real object (`Objects::load_staged`).
2. **A torn overwrite.** The cut tears a block on the surviving home, whose copy is then damaged. After the restart, the rolled-back home's copy is as new, and damaged too. `Objects::lost_without` leaves out every damaged copy, although the log still has the block, and a takeover writes it back again.

The log can't be taken over until the host is removed, so waiting mends neither. The nodes don't log which object they missed, so it isn't known which way the two real trials went.

## What was tried

No fix yet: a mistake in one would silence a true warning. The examination should judge blocks as a takeover would:

1. Keepers report each pointer's position and blocks as well as its birth. A staged object that is missing is excused only if, for each of its blocks, a node that stays has that write or a later one, intact, in the real object, or a later record replaces it with no snapshot between.
2. A damaged copy counts if each damaged block that the checkpoint needs is replaced by a record that a takeover is sure to keep, with no snapshot between, and whose own bytes are on a node that stays. `Objects::remains` already asks block by block.

Whatever can't be shown stays listed. `a_staged_write_that_no_inode_names_yet_is_at_stake` must still pass, and a fix needs tests of true alarms too: a write that was promoted only on the hosts that leave, and rot in a block that the log doesn't have.

## Cost

None.

## Tests

In `crates/sim/tests/sim/stakes.rs`, these are expected to fail. Each tries power cuts all through a write-back until one raises the alarm, and shows that it was false by removing the host, reading the write back and checking for three copies.

- `a_removal_within_two_losses_is_harmless_although_a_power_cut_followed_a_promotion`
- `a_removal_within_two_losses_is_harmless_although_a_power_cut_tore_an_overwrite`

Their control, `a_removal_within_two_losses_is_harmless_after_a_power_cut_between_write_backs`, cuts the power before the write-back and after it, and passes. All three roll a host back; none empties one.
