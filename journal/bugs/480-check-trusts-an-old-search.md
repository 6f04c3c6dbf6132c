# Bug 480: across a broken link, `check` says that a node doesn't answer although a relay reaches it

Status: fixed.

## How it showed

The simulator found it, in seed 4002278 at d18e3b93. The link between n0 and n4 was cut for good, and for two seconds n0 heard from nobody. Health was `ok` again, but a `check` through n0 found only two good copies: "n4 doesn't answer".
No copy was missing. By reading, a search for leaks and the commands of reservations could be refused in the same way.

## Cause

`call_by_any_way` waits for the search for a detour, unless the last search found none. That spares callers a long wait for a dead node. But searches back off to 8 s, so that verdict could be older than the call, and than the end of the trouble.

## Fix

A call that fails, and finds no detour, pings the node by way of up to three others (`peers/detours.rs`). If it answers, the call waits for the next search and is tried again.

## Cost

Such a call to a dead node that isn't yet marked down fails up to 1 s later. One to a node that answers may wait for some 10 s, twice at most, where it used to fail. No guest's read or write uses these calls.

## Tests

`a_check_reaches_a_home_beyond_a_cut_although_the_last_search_for_a_detour_was_in_vain` fails without the fix, in one of its eight seeds. With the fix alone added, seed 4002278 passes.

## Attack

A tester cut one link for good, on real processes, and ten times made one end deaf to all for 2 to 9 s. A `check` through it passed each time, as soon as health was `ok`.
That wasn't repeated without the fix, and may not have met a stale search. No existing test was changed.
