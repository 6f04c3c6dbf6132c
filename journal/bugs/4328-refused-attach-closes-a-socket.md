# Bug 4328: a refused attach closes another customer's snapshot socket

Status: fixed.

## How it showed

An outside test of tokens, by a model, had a disk renamed out of a prefix. That token made a disk and snapshot with the old names, and asked for the old socket's path. It exited 1, and the socket was gone.

## Cause

An attach replaced an unused socket that had the same name, before any check, and whoever's disk that served by then.

## Fix

It replaces one only if the asker reaches its disk, or its snapshot has gone, and only after the checks of the path's name and the tenant's share. The check that the path is free can only come afterwards, so a failure from there on is reported as unknown.

## Tests

`nor_by_asking_for_its_path_under_that_name`, on real nodes.

The first test on real nodes was seen to fail against the program of 0.4.0.
