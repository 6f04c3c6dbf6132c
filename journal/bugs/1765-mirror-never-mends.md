# Bug 1765: a mirror with lost blocks is reported as up to date

Status: fixed.

## How it showed

An outside test of backups lost three hosts of the second site. Transfers exited 0, and reads gave `EIO`.

## Cause

The newest copy was a base by its name alone.

## Fix

A copy's name has its cluster's serial of possible losses. When that has changed, the sender runs a quick check of the mirror, and sends everything if an object is lost. So it costs one such check after each change among that site's hosts.
We first meant to go by the disk's `frozen` position, but the survey sets that only if a writable object is lost.

## Tests

`backups::mirrors::a_mirror_whose_site_has_lost_blocks_is_sent_again` in the cluster tests fails with 0.2.0's program, and passes now. The script that first showed it no longer does.
