# Bug 2405: a gateway that is partly cut off keeps its disk for over 5 s

Status: open.

Harm: stop.

Known issue: A gateway that is only partly cut off, as when it receives no large packets, can keep its disk from a URL elsewhere for about 17 s, and from `attach --force` for 10.

## How it showed

In an outside test of faults. A gateway received no large packets, and a URL at another node opened after 16 to 17 s (4 runs of 4). With other partial faults, `attach --force` took 4 to 10 s. S3 promises 5.

## Cause

A taker asks the writer whether its keepers answer it. Their answers are small, so it says yes, and keeps a disk that has a client until it is [marked down as sick](../../docs/epochs.md#sick-nodes). The times of `--force` weren't traced.

## What was tried

Nothing was built. The keepers could answer that check at length, but a merely congested gateway might then lose a running guest's disk.

## Tests

`sickness::a_bare_name_is_taken_from_a_node_that_receives_no_data` is expected to fail.
