# Bug 615: failed tries at creating disks keep health from being ok

Status: fixed.

## How it showed

The swarm found it, in seed 3850 at 5b63c12. Three hosts lost 1% of their messages while guests created a disk about every second, and health wasn't seen `ok` for the 90 s after the voters were confirmed. No log was stuck.

## Cause

On three hosts one lost message fails a try at a creation, and the next try has another id. The first left its empty seats behind. They counted as waiting for some 9 s, until a keeper learned that the id was dead, and so one try's overlapped the next's.

## Fix

A creator that finds too few keepers withdraws its seats. A keeper drops one only if it is promised to that generation, and has no roster, mark or record. A try that fails later, or whose withdrawal is lost, is cleared up as before.

## Cost

Protocol: one more kind of dismissal.

## Tests

In `message_loss::failed_tries_at_creating_disks_do_not_keep_health_from_being_ok`, seats were waiting after 251 creations of 600 without the fix, and after 66 with it. It allows 150.
Any change to the messages changes what a seed does, so that seed's passing now shows nothing.
