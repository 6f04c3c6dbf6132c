# Bug 1080: questions to a dead writer can fill the control lanes

Status: fixed.

## How it showed

One of 100 seeds of `kelpie-sim --resumes` had four nodes and 20 logs. A minute after `cluster resume`, the three that ran still took each other for silent, and most logs had no writer.

## Cause

Only inferred from the logs and the code. Each takeover asks the old writer by way of another node too (`call_unless_dead`), and a relayed call holds a place in that node's control lane for 3 s or more.

## Fix

Whether a node is alive is asked once for that node, and no question goes by way of others until it has answered (`peers/liveness.rs`).

## Tests

`dead_writers::questions_about_a_silent_hosts_many_logs_leave_room_in_the_control_lanes` forces the schedule that was inferred, with 60 disks and the smallest lanes. With those two rules taken out it fails, since `cluster resume` gets no answer.
Seed 7007, which found it, also passes, but its schedule has changed.
