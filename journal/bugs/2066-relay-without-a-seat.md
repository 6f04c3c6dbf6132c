# Bug 2066: at the bound on NBD connections, a vhost-user disk hangs with no error

Status: fixed.

## How it showed

A second outside test of clients and connectors found it. A read had no answer in 90 s, while the node made 45 links a second.

## Cause

The node told the relay that its disk was open, and only then found no place for the link.

## Fix

A relay's link needs no place. Each socket has one relay, so the bound on sockets covers them, and a guest that pauses can't lose its own. They still count against other clients.

## Tests

All the relay's tests now run on a server with no places. The script that first showed the bug now ends early, since URLs get only a share of the places. A copy that fills the rest with reserved exports shows it under 0.2.0, and no longer.
