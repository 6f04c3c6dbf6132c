# Bug 781: a busy node that is paused twice is said to have a stalled drive

Status: fixed.

## How it showed

An attack on [bug 780](780-ok-just-before-a-stall.md#attack)'s fix found it, on real processes. It is older than that fix: it showed in 3 trials of 8 before, and in 1 of 11 after. In one more, a single `status` had that fix's overdue write.

## Cause

By reading: the time of a pause counts towards a write's stall. Two looks are needed so that one pause isn't enough, but each of two pauses can give one (`node/drive_watch.rs`).

The same mistake had healthy nodes marked down whenever they were short of CPU: a batch is late whether it waits for the drive or for its thread.

## Fix

A late batch counts only if the drive itself holds an operation. The file layer lists what the kernel has been given and hasn't ended (`Folder::oldest_operation`), and one operation must outlast eight checks, each of which takes a turn of both threads. A node that is short of CPU still notices a real stall, only later.
With several drives, a look likewise counts only against a drive that has an operation.

## Tests

`drives::a_busy_node_that_is_paused_again_and_again_is_not_blamed_for_its_drive` and `short_of_cpu::a_starved_node_is_not_blamed_for_its_drive`.
