# Bug 4321: a late `snapshot delete` strikes a disk in the trash, after its repeat was refused

Status: fixed.

## How it showed

An outside test of a host's workflows, by a model, left a `snapshot delete` in a paused node, and put the disk in the trash. The repeat exited 1. The first attempt then deleted the snapshot.

## Cause

The trash and `--keep-snapshots` take a disk's name away, but their records end only older deletes. A repeat finds no such disk, so its refusal is on no record. Labels, which the catalog judges, had the same gap.

## Fix

What those records fold to can't change, since two releases replay one log. So each gets a record that exists, just before it and in the same step:

- In the disk's log it is `Stopped`, which ends all older tickets and does nothing else. `Renaming` was written first, and replaced on reading its claim: full keepers refuse it, which would have held up a delete that is to make room.
- In the catalog it is a labelling that changes no label. Full keepers refuse that too, so it is left out while they have no room. Then only [the API's check](4326-ticket-from-the-future.md) stops a late label.

A ticket could also be had under the old name after the log had the record, and before the catalog did. A disk in the trash now gives no count until the catalog knows.

It costs one small record in each log. A writer of 0.4.0 appends neither.

## Tests

`no_command_on_a_name_reaches_the_disk_that_a_delete_has_taken_it_from`, in the simulator.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
