# Bug 12: another cluster's logs, in a folder without its identity, make live disks read as zeros

Status: fixed.

## How it showed

A retired host was reused with its object drive wiped and `member-a` and `member-b` deleted. It joined. Live disks then read as zeros, and all three copies of their objects were freed.

## Cause

A blank identity was made beside the keeper's files. Log ids coincide between clusters, and takeovers and audits believed the higher foreign checkpoints.

## Fix

The rule of bug 11 covers logs too: a folder that has them and no identity is refused, unchanged. `--rejoin` erases them, but only once the label's own cluster has answered.

A founder writes the catalog's logs before its first epoch, so one that crashed in between could carry them into a cluster that it then joined. A start on an identity without an epoch now erases the logs.

## Cost

As for bug 11.

## Tests

`so_are_its_logs` fails without the check. `a_founder_that_crashes_at_any_step_of_its_first_start_starts_again` is the control for the erasing. In the original case the host is now refused, and every disk reads as it was saved.

## Attack

A review copied another cluster's `wal*` beside a good identity and label. They were served: bug 119, now fixed.
