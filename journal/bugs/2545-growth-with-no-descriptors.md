# Bug 2545: growing a disk hangs its vhost-user guest while its node can open no file

Status: fixed.

## How it showed

An outside check of recorded requests lowered a node's limit on open files, and grew a disk through another. The guest's next write had no answer after 70 s.

## Cause

A relay hears of growth by a new link. The node closed the old one, and couldn't make another.

## Fix

It keeps the link until it can open a socket, so the guest is served and learns its size late.

## Tests

`a_guest_whose_disk_grows_while_its_node_can_open_no_file_is_served_and_told_later` fails without the fix. The script that first showed the bug no longer does.
