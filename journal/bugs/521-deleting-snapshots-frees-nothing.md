# Bug 521: on full drives, deleting snapshots frees nothing if the guest made large writes

Status: fixed.

## How it showed

A tester of the core found it, with no fault. A guest overwrote its disk with random 128 KiB writes, between snapshots, until the drives were full. With every snapshot deleted, 971 MiB of 1,000 stayed in use for a disk that needed 192, and every write got ENOSPC.

## Cause

The checkpoint needed room, which only freeing ahead of it could make. But that spared every object of each slot that had a staged write in the tail, with all its old versions, since a successor's fold may have to read such a write from the object.

## Fix

It spares only those writes. Each adds a pin, at its own position and for its own blocks, to the proofs for the objects of its slot that had been born by then. Such an object is therefore never removed whole, and a block that was moved into it stays.

## Cost

None. A proof has a pin more for each staged write to its slot.

## Tests

In `regressions::freeing_early`, `deleting_snapshots_on_full_drives_frees_slots_that_have_staged_writes_in_the_log` failed without the fix.
`the_next_writer_finds_a_staged_write_whose_slot_was_trimmed_on_full_drives` fails if the pins are left out. Its sibling, whose object lives on, passes even then, since a discarded block tells the next writer that nothing needs it.

## Attack

A tester ran the original case on real processes, and ten variants: sequential writes of 1 and 4 MiB, a trim before each overwrite, no reserve left on the drives, and the gateway killed 1.5 s after the deletes.
Each time write-back had stopped, the space came back, writes went on, and every block read right. In the original case 946 MiB fell to 211 within 7 s.

By reading, a pin goes on every older object of its slot, so large writes to all slots could still hold back much. Runs aimed at that didn't stay stuck. No existing test was changed.
