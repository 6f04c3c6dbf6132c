# Bug 4203: when space comes back to a nearly full drive, the store gives the same pages to two blocks

Status: fixed.

## How it showed

In an outside test of the data path, by a model, a node with a nearly full drive aborted. With another program freeing space 20 times a second, that took 21 to 56 s in five runs of five.
Other nodes ran on, with answered blocks that failed their checksums. No guest read wrong data. 0.3.0 has the same lines, and aborted too.

## Cause

`Allocator::promise` asked whether the file should grow, skipped the lock `growing` if not, and then asked again, and grew by the second answer. Nothing waited in between, so the two were taken to agree.
But with under 4 GiB free, each asks the file system afresh. Two tasks then grew from the same frontier, and the later made pages spare that the other had taken. A growth that failed would have cut off the other's pages.

The simulator's free space changed only when something waited.

## Fix

A promise that needs no growth returns at once. `grow` takes the lock's guard as an argument, so no path reaches it without, and it asserts that the frontier hasn't moved.

We read the other places that ask for the free space twice in one decision, in the store and in the keeper's janitor. They choose sizes and times, and none guards an invariant by it.

## Cost

None.

## Tests

`Drive::share_space` has the simulated free space change between any two calls, and the random fault `FullDrives` uses it on a quarter of the drives that it fills.

The store's `space::no_page_is_given_out_twice_while_another_program_takes_and_frees_the_drive` lost a block at its eighth seed without the fix. Its first form, on a new store, passed: only a store whose spare pages are scraps grows while it lacks none.

The outside test's script no longer shows it, in one run.
