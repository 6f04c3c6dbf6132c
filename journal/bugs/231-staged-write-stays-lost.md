# Bug 231: a large write stays lost after the hosts that have it rejoin

Status: fixed.

## How it showed

In [the check of the promises](../promise-checks.md), three of seven hosts died under load, were given up, and rejoined intact. In one run of two, 23 blocks of one disk still failed, `check` found them damaged on all three holders, and health stayed `degraded`.
O10 says that `--rejoin` makes the disks that lacked a removed node's objects whole.

The original case of [bug 64](64-recovery-never-ends-after-rejoin.md) shows it too. There `check` also lists the staged object, on the three hosts that came back, as blocks that nothing names.

## Cause

The staged write is written back as damaged while its hosts are away, and the log is trimmed. Nothing then said where the staged object's blocks belonged, and the first audit after the rejoin freed it as below the horizon.

## Fix

The checkpoint that writes such blocks back lists the write: its staged object, and the object and position that it was meant for (`Meta::lost_writes`). No audit frees a staged object that is listed.
Instead its holder sends the blocks to the copies that have exactly that index and position as damaged, and drops it once three need none (`holder/lost_writes.rs`). The list is emptied by the first checkpoint after a survey has found every disk sound.

### What a read may return

An error, or what the log says. The bytes come from the staged object that the committed record points to, whose birth no other write can have had, and go under that record's position. That is what write-back would have done.
They replace only the damaged block of that same position, so a later write stays.

### If the hosts had written it back

That first fix left one case: the log was salvaged, and the hosts that were given up had already moved the blocks into the old object. The pointer may never have been committed, so the blocks at its position needn't be its own
([bug 99](99-two-histories-on-surviving-holder.md)). Since [bug 430](430-salvage-shows-a-lost-write.md) it has their fingerprints.

The list now also names the old object, with the position and fingerprints (`LostWrite::promoted`). The writer frees nothing of that object. A holder's audit first sends the blocks that match to the damaged copies, as above,
and frees nothing of its copy until three need none. A node that rejoins audits before it drops anything.
If the salvage's checkpoint is still waiting, as for a lost part of the inode, there is no list yet. The node then hands the blocks to the other copies ([bug 390](390-rejoin-drops-a-clones-blocks.md)), where the writer finds them.

## Cost

Format: a checkpoint has the list, at some 40 bytes for each write that was lost from one tail, and after a salvage up to 7 more for each block. A staged object whose blocks were overwritten meanwhile may stay until the disk's next checkpoint.

## Tests

In `salvage::rejoining`, `a_staged_write_is_read_again_once_its_hosts_have_rejoined` and `a_staged_write_in_a_salvaged_tail_is_read_again_once_one_of_its_hosts_has_rejoined` failed without the fix. The second overwrites one of the blocks first.

In `salvage::returning_blocks`, `a_staged_write_that_its_hosts_had_written_back_is_read_again_once_they_have_rejoined` failed without the second fix. Two more have a host that is behind come first, and a salvage that waits for the inode.
`salvage::uncommitted::hosts_that_rejoin_bring_back_no_lost_write_for_that_of_an_uncommitted_pointer` has another write at the pointer's position.
`a_salvage_does_not_wait_for_a_promoted_block_that_has_rotted` now also checks that the listed old object doesn't keep health from returning.

Bug 64's test needs a disk that stays damaged, so one block of its write now rots on all three hosts while they are away. It asserts what it did.

## Attack

A review ran the original case on real processes three times. Every block was read after the rejoin, and `check` passed. It read that no two histories can give a staged object the same birth.

It showed that the case which the first fix left breaks O10, since the hosts had the bytes.

Bug 64's test is as strict with its rotten block: it still has one object that stays damaged on every copy, and all its assertions.

A tester ran the second case on real processes: three of five hosts were given up some seconds after large writes to 16 slots, whose pointers had reached the other two. `check` found all 16 damaged. After the rejoin all read right, and it passed.
So it did when one host came back first without the writes, after a clone, overwrites, trims, `dismiss-loss` and the snapshot's deletion. The hosts had had time to write back, but their files weren't inspected.

By reading, the tests that were changed are as strict or stricter.
