# Bug 81: a sick bystander makes a move between healthy nodes take 10 to 20 s

Status: fixed.

## How it showed

One node of seven lost its large outgoing packets. Opening a disk on another node, between two healthy ones, took 10 to 20 s.

## Cause

That keeper was picked as a source of the tail. It answered pings, so each fetch waited its full 10 s. Often it was the only source known, since a fence stops at the first three answers.

## Fix

When a fetch is a second late, the next source is asked as well, and after those the keepers that the fence didn't wait for (`fetch_chunk` in `crates/cluster/log/src/takeover.rs`). A position and an author identify a record, so any keeper may supply it.

## Cost

A fetch that takes over a second may be made twice, within the same limit on fetches at once.

## Tests

`slow_keepers::a_sick_bystander_does_not_hold_up_a_move_between_healthy_nodes`, in the simulator. Without the fix two of its runs took 10 s. Asking only the listed sources was not enough.

## Attack

By reading only. A record from a keeper that the fence didn't hear is taken only if its position and author are the wanted ones, and such a keeper isn't counted as having it. Nothing was found.
