# Bug 2864: a forced attach can take over 5 s on a fast network

Status: open.

Harm: stop.

Known issue: `attach --force` can take up to about 7 s, not the promised 5, to get a disk from a gateway that is paused, even on a fast network. A URL does so more rarely. Nothing fails.

## How it showed

An outside test of clients' records paused a gateway on loopback, and attached its disk elsewhere at once. The first read came after 5.2 to 6.9 s in 7 runs of 92, and in 14 of 112 with a second host paused. By URL it was late in 2 of 67. That breaks S3.

In the simulator, with 17 disks and the founder paused, the median of 25 seeds was 4.8 s among five hosts, 5.1 s among six and 5.2 s among eight. The longest was 6.2 s.

## Cause

Not confirmed. In the one trace that was read, the paused host also wrote shards of the catalog, and those and the disk's log were taken over one after another.

## Why it stays

No fix was tried. [Bug 1601](1601-takeover-is-late-in-congestion.md) has the same chain of steps on a slow network.

## Tests

`dead_writers::a_forced_attach_takes_a_disk_in_time_from_a_paused_gateway_that_owns_the_catalog` is expected to fail. It tries 25 seeds, of which about half are late, so a change of schedules won't end it.
