# Bug 143: after a power cut, a harmless removal is said to take a disk's last copies

Status: fixed.

## How it showed

In 2 of 21 trials with four real nodes under load, each time after a power cut of all four. One host was gone, and another was rolled back in one trial and emptied in the other.
`member remove` exited 1 and listed one disk in `last_copies`, in the second trial at every try for 35 s. After `--yes`, every byte was right and `check` found nothing.

At 8cfc595 it came five times, in 3 of 11 trials on four to seven nodes. Once, no second host had been rolled back or emptied. That trial wasn't traced, but the simulator shows the same with one host lost, in 5 of 24 cuts through a write-back.

## Cause

After a power cut with no epoch agreed since, each disk is examined. `look_for_copies` (`node/src/stakes/holdings.rs`) asked for an undamaged copy of all that the newest mark names,
and of every staged object that the log points to. But a write-back changes objects *before* its checkpoint commits, and frees others before the marks are stored. A takeover allows for that, and the examination didn't:

1. **A promoted write.** Write-back has moved a staged write's blocks into their real object, and the staged object has gone with that. The log still has the pointer, so the staged object counted as lost.
2. **A torn overwrite.** The cut tears a block on every home that stays. Damaged copies counted for nothing, although the log still has the block. This needs no second loss, since the homes overwrite at the same moment.
3. **A checkpoint that is only a record so far.** By reading, what the older mark names may have been freed. The other side of this is [bug 160](160-last-copies-missed-after-a-checkpoint.md).

The log can't be taken over until the host is removed, so waiting mended none of them. The nodes didn't log which object they missed, so it isn't known which way the real trials went.

## Fix

The examination starts from the checkpoint that a takeover would (`Logs::newest_checkpoint`). What undamaged copies don't add up to is then judged block by block (`holder/client/last_copies.rs`):

- A damaged block is a loss only if no copy that stays has it intact, and the checkpoint covers its position. A later one reached an object, so it is committed, and the log has it.
- A missing staged object is no loss if the slot's object, on nodes that stay, covers the pointer's position with none of its blocks damaged.

Whatever can't be shown stays listed: a copy whose damage can't be pinned to blocks counts for nothing, and rot counts even if a record that was never written back would replace it.
The examining node logs the object that it missed, as a warning.

## Cost

Protocol: two new calls, `ListRecords` and `ListSlot`, and pointers are reported with their positions. Speed: each disk's examination asks its keepers for their records.

## Tests

In `crates/testing/sim/tests/sim/stakes.rs`, these try power cuts all through a write-back, and failed without the fix:

- `a_removal_within_two_losses_is_harmless_although_a_power_cut_followed_a_promotion`
- `a_removal_within_two_losses_is_harmless_although_a_power_cut_tore_an_overwrite`
- `removing_one_host_is_harmless_wherever_a_power_cut_stopped_a_write_back`

These are the true alarms, which pass with it and without: `a_staged_write_that_was_promoted_only_on_the_hosts_that_leave_is_at_stake`, `a_block_that_has_rotted_on_the_home_that_stays_is_at_stake_unless_the_log_has_it`
and `a_staged_write_that_no_inode_names_yet_is_at_stake`.

The original case no longer shows: three recorded trials of hosts that die in power cuts, on three to five real nodes, had 18 such losses and no false alarm.

## Attack

A review cut the power in 700 random write-backs of writes, staged writes, trims and snapshots, with three hosts gone and at times a stand-in, and compared the warning with what could be read afterwards. About 200 lost something, and each of those had its warning.
About one in thirty had a false one, and [bug 204](204-last-copies-of-replaced-blocks.md) is a cause of those. `no_loss_goes_without_a_warning_wherever_a_power_cut_stopped_a_mixed_write_back` keeps 16 of the seeds.
