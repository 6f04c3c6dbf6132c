# Bug 3520: a node that runs on through a restore gives its undone history to restored keepers

Status: fixed.

## How it showed

An outside test restored five of six hosts beside their anchors, while the sixth ran on: [bug 1728](1728-later-folder-is-taken-up.md)'s case. It then kept the restored side.

1. If the cut came just after the survivor's writes, one of its disks read the undone writes with health `ok`, or gave errors (4 runs of 6).
2. If its disks had clients, and had been written back, `status` listed restored hosts on both sides. Emptying the survivor didn't end the fork (4 of 4), and the kept disks had errors and undone blocks.

## Cause

Both have one. Restored hosts don't all answer at once, so the survivor's writer first finds one or two seats gone, and still counts a quorum. It installs the log on those keepers, begins a move, and briefs old and new seats together. The move can never end, and the third refusal deposes the writer. But the briefs have been stored.

1. A brief ends the keeper's note that it is a copy. Two briefs leave two notes of four, and a fork takes three. So the salvage saw one history, and took up the survivor's tail.
2. A brief also carries the mark. If that is beyond the backup, the restored keeper is itself a latecomer, and naming it in `--keep` keeps the later history, whose data no holder has.

Bug 1728's tests missed it because they drop the client and start all hosts in one instant.

## Fix

A newcomer is briefed only once a quorum of the old set has stored the move. That roster is made after the install is answered, and restored keepers store nothing as their old seats. The model `late_writers` has a counterexample without the rule.

The rule adds no message, and no move could end without that quorum anyway. It costs each move one round trip with a sync. An evacuation waits for its first set too, and does without it from then on.

A writer of 0.3.0 doesn't keep that rule. So a keeper that knows of its restore also gives no seat to a writer whose old set doesn't answer it, by [bug 3521](3521-survivor-erases-an-earlier-branch.md)'s fix.

| Option | |
|---|---|
| Hold back only newcomers that the epoch or a new tenure shows may be restored | Built first, so as to leave most seeds as they were. It missed a listed host that was no keeper while the epoch still showed the old seats running, and the newcomers of an evacuation. |
| Confirm before each install | Only thought through. The restore can come between the two. It also needs a quorum of the new set, so a move couldn't leave a destination that has died. |
| Have `--keep` end the other side's sessions | Only thought through. The harm is done by then. |
| Have a copy refuse installs until an epoch lists it | Only thought through. The writer may outlast that, and logs would wait for the voters. |

## Tests

In `left_out::`, `a_writer_that_never_stopped_hides_no_fork_by_seating_restored_keepers` is the first harm. `a_writer_that_never_stopped_gives_its_mark_to_no_restored_keeper` and `emptying_a_writer_that_never_stopped_ends_the_fork` are the second. `a_writer_that_never_stopped_gives_its_mark_to_no_restored_newcomer` has hosts that were no keepers. `restored_hosts_take_no_seat_from_a_writer_that_would_brief_them_at_once` has the writer's rule off.
