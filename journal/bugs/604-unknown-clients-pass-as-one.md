# Bug 604: a node in a container gives a VM the disk that a stale note names

Status: fixed.

## How it showed

An attack on [bug 501](501-stale-list-of-sockets.md)'s fix read it in the code, and the test below showed it. A path had passed from one disk to another, and the node, in a PID namespace, started with the note from before that. A client at the path got the earlier disk.

## Cause

An unconfirmed socket lets in a process that has had the noted export. All clients that the node can't identify compared as equal, and so did two with one id and no start time.

## Fix

As in [bug 27](27-unseen-process.md), only proof counts. A client is taken to be returning only if its id, start time and namespaces are all known and the same (`Process::is_surely`).

## Cost

After a restart of a node that can't see its clients in /proc, its VMs get no greeting until their disks' logs have answered. They could not have opened the disks sooner.

## Tests

`a_stale_note_gives_no_client_a_disk_for_being_as_unknown_as_its_vm` fails without the fix. It needs root.

## Attack

A tester ran a real node in a PID namespace, with a stale note. Before the fix a new process read the earlier disk. With it the process was refused, since it didn't name the new export.
A real vhost-user guest carried on through two crashes of that node, with the others paused for 3 s each time. Nothing broke. A hidden /proc was not tried. The tests' helper was only split in two, and checks what it did.
