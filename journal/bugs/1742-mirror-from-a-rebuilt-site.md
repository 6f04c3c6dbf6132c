# Bug 1742: mirroring from a rebuilt site deletes the only copy

Status: fixed.

## How it showed

An outside test of backups lost the first site, built it again and restarted the job. The new, empty disk had the old id, and its copy replaced the real one.

## Cause

Copies were outdated if their names had the same disk id, and every cluster hands out the same ids.

## Fix

A copy is deleted only on proof that the original has gone on from it: either its very snapshot is on the disk beside the new one, or both have one `history_id`. Nodes now give that, and it names the cluster, the disk and the branch of its log.
Copies that 0.2.0 named are continued by the first proof. 0.2.0's command doesn't know the new names, so going back to it sends everything once.

## Tests

`backups::mirrors::a_mirror_keeps_its_last_copy_of_a_lost_site_and_of_a_history_that_was_undone` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does. `a_mirror_that_release_0_2_0_made_is_continued` passes with both programs.
