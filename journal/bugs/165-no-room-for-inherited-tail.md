# Bug 165: a disk stops if a keeper is lost while no other host has room for its latest writes

Status: open.

Harm: stop.

Known issue: If one of a disk's keepers dies or reboots along with its gateway, and fewer than three hosts have room for its latest writes, it can't be opened or deleted until that host is back or room is made. Nothing is lost.

## How it showed

It is what [bug 44](44-two-full-keepers.md)'s fix leaves. Among five hosts two are full, a disk writes 12 MiB to the other three, and its gateway, which is one of those, dies.

## Cause

The tail may have been committed, so the takeover must put it on three hosts, and only two have room. After reboots the same goes for writes that were refused, since keepers that may have forgotten can't prove that.
An evacuation also needs five hosts to go to, since no seat can be replaced until it is over.

## What was tried

Nothing was built. Reads can't simply be served from the two copies: the last records may never have had a third, and two more losses would then take back what a read had shown. A delete needs no copies, but its record must follow the tail.
A takeover could learn how far the log was committed if appends carried that, and then only the last 8 MiB would need room.

## Tests

`full_keepers::a_disk_outlives_its_gateway_when_only_two_hosts_have_room` is expected to fail. `a_disk_whose_tail_only_two_hosts_have_room_for_is_whole_once_a_third_has` passes.
