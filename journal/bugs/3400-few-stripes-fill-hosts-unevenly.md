# Bug 3400: hosts with room for only a few dozen stripes fill unevenly

Status: open.

Harm: error.

Known issue: **Full drives.** If hosts have room for only a disk or two each, they can be tens of percentage points apart in fullness. One may then fill while others have room, even in a drain that was accepted. Cancel that drain, or add a host.

## How it showed

In the simulator, when disks were first [striped](../disk-layout.md). Five hosts of 600 and 1,200 MiB had one disk's 1,000 MiB. They ended between 61 and 89% full, after 455 MiB had been moved. With a scattered disk they end within 5 points.

A drain is checked against the room of all the other hosts together. So on five hosts of 100 MiB, with one disk's 96 MiB, one is accepted that fills a host and never ends. The four that stay would be 83% full on average.

## Cause

Data moves in whole stripes, and there a stripe is a twentieth of a small host. New weights swap some stripes for others at random, and can't choose one. A stripe has at most 3.1 GiB besides its snapshots, so it is under a point of a host of 320 GiB.

**Only thought about:** fitting the weights to the stripes that exist, which the surveyor would have to be told.

## Tests

`balance::one_disks_stripes_fill_unequal_hosts_evenly` is expected to fail, at its last step. Before that it shows that no write is refused, and that the weights rest.
So is `removals::a_drain_that_is_accepted_fills_no_host_with_one_disks_stripes`, after it has cancelled the drain, seen health return and read the disk.
