# Bug 2874: a last holder with two broken links is marked down, and isn't read from

Status: open.

Harm: error.

Known issue: With two hosts dead, a third that has two broken links can be marked down. Reads of data that only it has then fail at the far ends of those links. Start a dead host, or mend the links.

## How it showed

In an outside test of partial cuts, on six nodes, in 2 runs of 2. Health was `ok` with the two cuts. Then two other hosts were killed, and reads failed after 25 s. With one cut they didn't.

## Cause

By reading: with two of its watchers dead, the holder's two accusers are a majority. No detour is kept to a node that is marked down (`may_be_alive` in `peers/src/detours.rs`).

## What was tried

Nothing was built. Detours to nodes that are down would have every caller go on searching for each dead host. A read that has no other holder could try relays by itself.

## Tests

`partial_cuts::a_last_holder_with_two_broken_links_is_read_by_way_of_others` is expected to fail.
