# Bug 1836: a timed-out attach lands after the detach that called it off, and ends the running VM

Status: fixed.

## How it showed

An outside test of the API held an `attach --force` at n2 in a paused node, and detached n2 with 200. The node resumed, the attach took the disk, and the VM at n1 got EIO.

## Cause

A detach that found no part changed nothing, so it left no record to supersede older tickets.

## Fix

It now leaves one, which stops older attaches and migrations to that node only. If it stopped all, one host could keep another's commands from ever landing. The record is of a kind that 0.2.0 replays, though only a 0.3.0 writer heeds it.

## Tests

`a_detach_that_finds_no_part_calls_off_what_would_give_that_node_one`. It wasn't run without the fix. The outside test's script no longer shows the bug.
