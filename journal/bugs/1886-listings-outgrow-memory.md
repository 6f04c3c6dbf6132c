# Bug 1886: many disks, and listings of them, take a node past its bound on memory

Status: open.

Harm: stop.

Known issue: Many listings at once of tens of thousands of disks take a node past its bound on memory, as does keeping over 100,000 logs. List in pages, a few at a time.

## How it showed

An outside test of stress: 250 listings of 40,000 disks took a node to 1,687 MiB, against 768.

## Cause

By reading: each caller's whole list is built at once, under no budget. Each log that a node keeps costs about 2.6 KB too.

## Fix

None yet. Making listings take turns isn't enough, since each reply stays in memory until its client has read it.

## Tests

`listings_take_turns` is expected to fail. It shows that 256 listings run at once, and works out what they would hold with the most disks. It measures no memory.
