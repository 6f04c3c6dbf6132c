# Bug 1851: `member maintenance` was granted for all the hosts that had some data's copies

Status: fixed.

## How it showed

An outside test of operations drained one of six hosts slowly, got maintenance for it and two others, and stopped those. A read failed after 25 s. A host that was `out`, with its repair under way, did as well as the draining one.

A review of the code added that a keeper which missed a call of 400 ms counted as having no log that would be stranded.

## Cause

The voters go by where objects belong, and the node that took the command asked only about logs. Nobody asked where objects still were.

## Fix

Everything was written to three hosts. So the node counts the hosts that may have copies and are silent, down, in maintenance, or among the epoch's unrepaired losses. If this one makes three, maintenance is refused until no node has an object left to copy. A keeper that doesn't answer within 3 s is a refusal too.

Two commands at once could each count two. So a node that finds another host gone in the epoch that granted its command checks again, and takes the maintenance back if that fails. If it dies just then, the maintenance stays, but the command exits 3.

The exact question, which `member remove` asks, was considered and not tried: it reads every disk's inode, and a rolling restart would ask it for every host. The cost of the rough one is that a third host is refused during any repair, even one that shares no object with the other two.

## Tests

In the simulator's `planned_stops`: `a_draining_host_counts_for_as_long_as_it_has_objects`, `a_host_that_is_out_counts_until_its_objects_have_been_copied`, `two_commands_at_once_do_not_take_the_last_copies_between_them` and `a_keeper_that_is_slow_to_answer_is_not_taken_to_agree`. All failed before. The first two then follow the refusal's advice, stop the hosts and read everything. The script that first showed it no longer does.
