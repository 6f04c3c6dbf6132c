# Bug 3521: a node that runs on through a restore erases restored logs of an earlier branch

Status: partly fixed.

Harm: data.

Known issue: If one node is left running while the other hosts are restored from a backup that was made before `cluster upgrade` to format 12, and there has been a power cut or a salvage since the backup, it can erase its disks' logs on two restored hosts. Writes that the backup had only in those logs and its own are then lost. Stop every node before a restore, or else restore them all again.

## How it showed

By reading, while tracing [bug 3520](3520-survivor-seats-restored-keepers.md). `a_writer_that_never_stopped_erases_no_restored_log_of_an_earlier_branch` repeated it, and passes with the fix.

## Cause

The survivor's writer finds one or two seats gone, and installs the log on their keepers before a third refusal deposes it. An install erases whatever is of another branch. That is right for one host that went back, and the keeper can't tell the two apart.
A record is on three keepers. If those were the two and the survivor, whose side is given up, no copy is left.

## Fix

A keeper that started on a copy, or behind its anchor, refuses an install that would erase a log of another branch. It uses the refusal `Exists`, which only a creation got before.
The writer then asks for that keeper's seat, has a quorum of its old set confirm it, and sends a `ConfirmedInstall` that names the seat. Restored keepers confirm nothing as their old seats, so a survivor gets no further. A later restore changes the seat, so the proof can't outlive it.

That costs three more round trips, only where an install would erase such a log. It changed the traces of 3 of the first 200 plain seeds (128, 145 and 183), and of 6 of the first 16 with `--restores`. All of them pass. The model `late_writers` has a counterexample without the confirmation, and another without the seat's name.

| Option | |
|---|---|
| Have the keeper ask the writer `IsWriting` | Only read. It needs no new message, but that check counts a refusal as an answer, so it proves nothing. |
| Erase at the first brief, and not at the install | Only thought through. Bug 3520's rule would then cover it. The keeper must meanwhile answer for two branches. |
| Confirm before installing on a seat that is gone | Only thought through. It needs no new format, and covers hosts that were all stopped before any started. It adds a round to each reboot's moves, so it should come early in a release. |

## What is left

A writer of 0.3.0 can't send the new message, and would be refused for good. So a keeper refuses only if its epoch allows `Feature::ConfirmedInstalls`, and a restored keeper has the backup's epoch. `a_writer_that_never_stopped_erases_no_restored_log_of_format_11` is the expected failure.

A host that goes back with its anchor can't tell, and refuses nothing: [bug 3000](3000-hosts-that-go-back-whole.md).
