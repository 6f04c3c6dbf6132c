# Bug 392: a large write to a disk that has lost a part of its inode can't be read after a restart

Status: fixed.

## How it showed

In the random schedules of a review of [bug 200](200-rejoin-discards-what-another-host-has.md)'s fix. Staged writes that had been answered after the loss were errors after the next restart. Small writes beside them were read.

## Cause

Only write-back fetched the bytes of the staged writes that a session inherits (`Session::load_inherited`), and it did so after the fold. That fails for ever without the inode, so reads waited for the bytes in vain.

## Fix

Whenever a fold fails, the session fetches the blocks that its dirty map still lacks, by their pointers alone (`Session::load_inherited_for_reads`). That also serves them while the inode is only out of reach.

An earlier writer may have moved them into their real object, which only the inode would name. So if the staged object can't be read, the holders list their objects of that slot.
A block of one counts only if it has the pointer's position and fingerprint. Nothing is written off or stored this way.

Such a disk still can't be written back, so it takes writes only until its log is full.

## Cost

None while the inode can be read. Otherwise each try at write-back also asks for the blocks that are still missing.

## Tests

`losses::a_staged_write_to_a_disk_that_has_lost_its_inode_is_read_after_a_restart` was the expected failure. `a_staged_write_that_was_half_written_back_is_read_without_the_inode` fails without the search of the slot's objects.

## Attack

A review only read this fix: the search of a slot's objects takes only bytes with the pointer's position and fingerprint, and gives nothing up. Nothing was found. The old test lost only its mark.

On real processes, `check --quick` took 130 s beside a disk that had lost its inode, and a clone of its new snapshot was refused with "too few nodes answer".
