# Bug 1080: questions to a dead writer can fill the control lanes

Status: open.

Harm: stop.

Known issue: With limits scaled far down, questions about a silent host's many logs once kept simulated nodes from hearing each other for a minute. It has probably ended. No test repeats it.

## How it showed

One of 100 seeds of `kelpie-sim --resumes` had four nodes and 20 logs. A minute after `cluster resume`, the three that ran still took each other for silent, and most logs had no writer.

## Cause

Only inferred from the logs and the code. Each takeover asks the old writer by way of another node too (`call_unless_dead`), and a relayed call holds a place in that node's control lane for 3 s or more.

## Tests

`dead_writers::questions_about_a_silent_hosts_many_logs_leave_room_in_the_control_lanes` forces the schedule that was inferred, with 60 disks and the smallest lanes. It passes: in 14 runs with 4 or 60 disks, all were served in 1.4 to 4.1 s, against 1.6 to 2.9 s with full lanes.
Seed 7007, which found it, also passes, but its schedule has changed. Liveness is now asked once for each node, which has probably ended this. The page stays open because the test was never run on the older code.
