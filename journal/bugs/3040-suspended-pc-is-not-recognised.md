# Bug 3040: a suspended PC that its relay didn't recognise was restored over newer data

Status: fixed.

## How it showed

A review of what Kelpie assumes of QEMU found it. A PC with no display wrote, suspended and was saved. A tool wrote its disk. The restored guest was served, in 3 runs of 3, if QEMU's program had another name or the node was in a container.

## Cause

The relay guessed whether it had a PC, and so [a page for its stamp](860-suspended-guest-is-not-checked.md). It went by the name of QEMU's program, or by a gap in the memory table. With no display, that gap closes once SeaBIOS has run.
A guest that showed neither was taken for another machine, and could be saved with no stamp. libvirt's hook went by the XML, and trusted that relay to check it.

## Fix

The machine is [declared](../declared-machines.md), and the guessing is gone. With no declaration, QEMU refuses to save or migrate the guest.

A relay of 0.3.0 still guesses, until its VM stops or moves.

## Tests

`only_a_declared_pc_is_given_a_stamp_page_whatever_its_memory_looks_like`, and `a_declaration_lasts_as_long_as_its_part_and_follows_a_migration` with a real QEMU.
The script that showed it declares nothing, so all its saves are now refused, its controls' too. A copy with `--machine pc` has the renamed QEMU's guest refused, and an unwritten one served. The node in a container [starts no relay](2063-private-dimm-saves-zeros.md).
