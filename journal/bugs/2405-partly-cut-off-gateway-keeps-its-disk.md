# Bug 2405: a gateway that is partly cut off keeps its disk for over 5 s

Status: fixed.

## How it showed

In an outside test of faults. A gateway received no large packets, and a URL at another node opened after 16 to 17 s (4 runs of 4). With other partial faults, `attach --force` took 4 to 10 s. S3 promises 5.

## Cause

A taker asks the writer whether its keepers answer it. Their answers are small, so it said yes, and kept a disk that had a client until it was [marked down as sick](../../docs/internals/epochs.md#sick-nodes).
The times of `--force` weren't traced, and those faults weren't recorded. One of their causes may be [bug 2864](2864-forced-attach-is-late.md).

## Fix

A keeper now counts only if a large echo comes back from it too (`log/writer/checking.rs`). In the simulator a URL then opens in 1.6 s, and a forced attach takes 1.0 s, in five worlds each.

The worry had been that a merely congested gateway would lose a running guest's disk. So no echo is asked of a keeper that took over 50 ms to answer, or while the cluster is congested, and only one that times out counts against the link. All of a node's logs share one echo to each keeper.
On such a slow network the old wait therefore remains, as part of [bug 1601](1601-takeover-is-late-in-congestion.md).

## Tests

`sickness::a_disk_is_taken_from_a_node_that_receives_no_data`. It was expected to fail, with one seed and only a URL.
