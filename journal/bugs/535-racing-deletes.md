# Bug 535: a delete that loses a race may exit 3 on a healthy cluster

Status: fixed.

## How it showed

The check of the promises ran five deletes of one disk at once, on an idle cluster. Exactly one always exited 0. Of 1,036 losers, 66 exited 3, with "the outcome is unknown, because too few nodes answer".

## Cause

The loser has its ticket, and sends its command to the disk's writer, which has meanwhile cleared the log away and says "not me". A writer that is deposed halfway through a command says the same, so `Logs::call_owner` reports that the command may have been carried out.
The catalog then says that the disk is dead, but the record of who deleted it went with the log. So `Gateway::command` couldn't rule out that this very command did it.

## Fix

A burial names the ticket that deleted the disk, and each shard of the catalog remembers its last 64. A delete that finds the log gone asks for that: it is done if the ticket is its own, and finds no such disk if it is another's.
If the shard doesn't know, the outcome is unknown as before, as it is for any command that is repeated too late.

## Cost

Format and protocol: a field in a burial, a list in a shard's checkpoint of about 1 KiB, and a new query. The versions had been raised already.

## Tests

`a_delete_that_loses_a_race_finds_no_such_disk` fails without the fix, and `a_delete_that_is_repeated_after_the_log_has_gone_is_known_to_be_done` has the winner's side. `only_the_last_deletions_are_remembered_and_a_repeat_changes_none` checks the bound.

## Attack

A tester ran 339 rounds of five deletes at once, through five real nodes, with names used again, and some disks written or with a snapshot. Each round had one exit 0 and four exits 1. A repeat after a crash was only read.
The existing tests changed only in the burial's new field, and in losing an expected failure.
