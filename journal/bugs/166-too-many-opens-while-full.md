# Bug 166: after thousands of connections or commands on full drives, a disk can't be opened

Status: open.

Harm: stop.

Known issue: While drives are too full for a disk's write-back, each connection and command leaves a record in its log. After 32,768 of those, or fewer if the keepers' drives are full too, the disk can't be opened until room is made.

## How it showed

In the swarm, once its drives stayed full, on a seed that allows two commands since a checkpoint. The second connection to a disk failed after 25 s, again and again. The disk can still be deleted.

## Cause

Only a checkpoint trims the log, and it must first store every earlier write. So ATTACH, DETACH and commands pile up behind writes that have no room, and `admit_command` stops them at `pending_commands`.

By reading, keepers whose own drives are full run out sooner, since those records and each takeover's START come out of a reserve of 1 MiB. Deletes would then stop too, for every disk on those keepers. That hasn't been run.

## What was tried

Nothing was built. A higher bound would only postpone it. Either a checkpoint must be able to cover commands and leave earlier writes in the log, or a connection must be able to read without a record.
Until then the swarm makes room before it reads, on the seeds that scale this bound down.

## Tests

`a_disk_can_be_opened_any_number_of_times_while_the_drives_are_full`, with a bound of 16, is expected to fail. Its control, with four connections, passes.
