# Bug 3521: a node that runs on through a restore erases restored logs of an earlier branch

Status: open.

Harm: data.

Known issue: If one node is left running while the other hosts are restored, and there has been a power cut or a salvage since the backup, it can erase its disks' logs on two restored hosts. Writes that the backup had only in those logs and its own are then lost. Stop every node before a restore, or else restore them all again.

## How it showed

By reading, while tracing [bug 3520](3520-survivor-seats-restored-keepers.md). `a_writer_that_never_stopped_erases_no_restored_log_of_an_earlier_branch` is the expected failure.

## Cause

The survivor's writer finds one or two seats gone, and installs the log on their keepers before a third refusal deposes it. An install erases whatever is of another branch. That is right for one host that went back, and the keeper can't tell the two apart.
A record is on three keepers. If those were the two and the survivor, whose side is given up, no copy is left.

## Fixes, all untried

| Option | |
|---|---|
| A copy refuses an install that would erase its log, until the writer says that its old set has confirmed it since the refusal | It closes the case, and costs ordinary clusters nothing. It needs a new refusal and a new field, and an answer for writers of 0.3.0. |
| Erase at the first brief, and not at the install | Bug 3520's rule would then cover it. The keeper must meanwhile answer for two branches. |
| Confirm before installing on a seat that is gone | It covers hosts that were all stopped before any started. It adds a round to each reboot's moves, and must ask the old set alone. |
