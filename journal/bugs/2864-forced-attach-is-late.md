# Bug 2864: a forced attach can take over 5 s on a fast network

Status: fixed.

## How it showed

An outside test of clients' records paused a gateway on loopback, and attached its disk elsewhere at once. The first read came after 5.2 to 6.9 s in 7 runs of 92, and in 14 of 112 with a second host paused. By URL it was late in 2 of 67. That breaks S3.

## Cause

Each step found out anew that the same host was silent. In a trace of 6.1 s, among eight hosts:

| Step | Took, s |
|---|--:|
| The asked node waits for the writer of the name's shard | 0.6 |
| One of that shard's keepers waits for it, and takes the shard | 2.3 |
| The asked node waits for the disk's writer, which is the same host | 0.6 |
| One of the disk's keepers waits for it, and takes the log | 1.6 |
| That one asks the old gateway, and seemingly waits for the shard's old writer too | 0.9 |

## Fix

- A search for a log's writer begins with the keepers, if this node has just found that writer silent (`log/owner.rs`). The writer is still called if a keeper leaves the log to it.
- A shard's writer gets 1.1 s to answer, where a disk's gets 2 (`log/incumbent.rs`). No guest loses anything if a shard is taken needlessly.

The two weren't timed apart. By the table, each saves about 1 s. These are 25 worlds of eight hosts and 17 disks, with the founder paused:

| | Fastest, s | Median, s | Slowest, s |
|---|--:|--:|--:|
| Before | 3.6 | 5.4 | 6.1 |
| After | 2.8 | 4.1 | 4.1 |
| After, with the gateway a second paused host | 2.9 | 4.2 | 4.96 |

The last row has little to spare. Only thought about: having the asked node take the disk's log itself, since it has waited already. But it is less likely than a keeper to reach a gateway that is partly cut off.

## Tests

`dead_writers::a_forced_attach_takes_a_disk_in_time_from_a_paused_gateway_that_owns_the_catalog`, which was expected to fail.
