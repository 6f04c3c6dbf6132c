# Bug 3541: after a power cut during write-back, a harmless removal can be refused

Status: open.

Harm: stop.

Known issue: If a host doesn't survive a power cut that came during write-back, `member remove` can list a disk as unexamined and ask for `--yes`, although the disk's log has every block that was torn.

## How it showed

A test cuts the power 2 s after a write, which is when its write-back begins, and starts five of six hosts on drives of 256 KiB/s. After other changes had shifted its schedule, the unforced removal of the sixth was refused.
Over 30 seeds that happens in 7 if the host is a home of the object, and in 3 if it isn't.

## Cause

In the world that was traced, the cut tore one block's overwrite on both homes that stay. Neither can mend the other, and no writer can replay the log until the host is removed.
A copy on a store that is yet to be read for damage counts only if all of it is sound (`strike_off_proven`). The examination ran to its limit of 60 s without such a proof, and what isn't proven is listed.

The other worlds weren't traced. Of six, three ran to that limit too, and three ended just before it, taking the data for lost.

## Why it stays

The refusal errs on the safe side. A fix must count the sound blocks of a damaged copy on an unread store, which loosens the check that guards last copies. None was tried.

## Tests

`unread_copies::a_host_is_removed_unforced_although_the_power_cut_tore_an_overwrite_on_the_other_homes` is that world, and is expected to fail. `a_confirmed_removal_loses_no_block_that_was_torn_on_the_other_homes` removes the host with `--yes` there, and reads the write back.
The test that showed it keeps its limits, and takes the next seed for the removal of a home.
