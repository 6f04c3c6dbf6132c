# Bug 1992: the hook can detach, migrate or grow another VM's disk, if a name changes hands at that moment

Status: fixed.

## How it showed

A reading of the code found it.

## Cause

It checked the owner, and then took a ticket by name.

## Fix

`Client::if_meant` takes the ticket first, and then checks that the disk which it looks at is the ticket's.

## Tests

The tests of libvirt use it. None hits the gap.
