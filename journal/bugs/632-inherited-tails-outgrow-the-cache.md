# Bug 632: on full drives, a gateway's memory grows with each disk that it takes over

Status: open.

Harm: stop.

Known issue: While write-back has no room, a gateway keeps up to 64 MiB in memory for each disk that comes to it, whatever its `--cache-size`, and can exhaust its host. Make room before you move many VMs to one host.

## How it showed

A tester of the core found it, with no fault but full object drives. 22 disks each got 31 MiB of small writes through other nodes, and were then opened at one with `--cache-size 128M`.
It grew to 848 MiB, against a bound of 640. With room on the drives it stayed at 162 MiB.

## Cause

`Session::new` takes in a log's whole tail, whatever the gateway's budget has left, and only a checkpoint gives that back. Each move frees the old gateway's budget for more, so only the keepers' room bounds the sum.
By reading, the adoption of a dead gateway's logs does the same.

## What was tried

Nothing was built. Refusing a takeover that doesn't fit would keep disks from being read or deleted on full drives, which is how room is made.
A fix would leave the bodies of inherited records with the keepers and fetch them for each read, which changes reads, write-back and the moving of logs.

## Tests

`regressions::full_takeovers::a_gateway_stays_within_its_cache_however_many_disks_come_to_it_while_the_drives_are_full` is expected to fail.
