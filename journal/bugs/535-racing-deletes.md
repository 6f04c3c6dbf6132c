# Bug 535: a delete that loses a race may exit 3 on a healthy cluster

Status: partly fixed.

Known issue: a `kelpie disk delete` that loses a race with another may exit 3, with an unknown outcome, where it should exit 1. The disk is gone, and repeating the command says so.

## How it showed

The check of the promises ran five deletes of one disk at once, on an idle cluster. Exactly one always exited 0. Of 1,036 losers, 66 exited 3, with "the outcome is unknown, because too few nodes answer".

## Cause

The loser has its ticket, and sends its command to the disk's writer, which has meanwhile cleared the log away and says "not me". A writer that is deposed halfway through a command says the same, so `Logs::call_owner` reports that the command may have been carried out.
The catalog then says that the disk is dead, but the record of who deleted it went with the log. So `Gateway::command` can't rule out that this very command did it.

## Fix

Only the message, which now names the other reason: "too few nodes answer or other commands came in between".

## What is left, and why

Exit 1 says that the command changed nothing, so it can't be given on a guess. The catalog would have to remember the ticket that deleted each disk, for a bounded time. That wasn't tried.

## Cost

None.

## Tests

`a_delete_that_loses_a_race_finds_no_such_disk` is expected to fail.
