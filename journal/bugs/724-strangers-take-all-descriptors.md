# Bug 724: with a low limit on open files, idle connections crash a node or fail its drives

Status: fixed.

## How it showed

A tester flooded the NBD port of a node whose hard limit was 1,024 open files. It aborted when it next started a thread. With 4,096, healthy drives were marked as failed. The package's unit has a far higher limit. No data was lost.

## Cause

The bounds on connections took no account of the limit.

## Fix

NBD's connections may take a quarter of it, and the API's and peers' unfinished handshakes an eighth each (`turns/descriptors.rs`). As before, the oldest stranger makes room.

## Cost

With a limit under 16,384, a node serves fewer than 4,096 NBD connections. A limit that is lowered while it runs, or that is too low for its own files and VMs' sockets, can still stop it.

## Tests

A unit test has only the arithmetic. The flood itself needs real processes and chance, so it isn't among the tests.
The tester's script, with real processes, no longer shows the fault.

## Attack

A tester flooded the NBD, API and peer ports of a real node at once, for 15 s, with a limit of 1,024 and two drives. That was repeated with connections that opened a disk, and with four NBD listeners.
The node was never seen with more than 613 files open, `status` answered, and a VM that was already connected got no error. Nothing was found.
