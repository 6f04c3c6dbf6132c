# Bug 2663: a removal counts on last copies in a store that is still being read for damage

Status: fixed.

## How it showed

An outside test of operations had two of five hosts off, and started a third with the end of a data file missing. `member remove` of the two exited 0 and listed nothing. Seconds later 4 MiB were lost, which only they had. That breaks C8.

A first fix doubted unread stores only when two hosts would be gone. An outside test of it removed one host, and lost the second copy by a drive that was given up, and by a node that had just joined the removed host. Two torn stores did it too.

## Cause

An unread store made the examination run, but that goes by what each store lists, and reads nothing.

## Fix

Whenever a folder's copies would be gone, the disks that seem safe are examined again without the nodes whose stores are unread. Small stores get 5 s to finish first. Of the disks that need those nodes, each object must then be one of these:

- in a store that has been read;
- listed by all three of its homes, none of which is leaving, so that it bears two losses as in a healthy cluster;
- read now by one of its homes, and found sound.

The node that was asked leads the reading, by the call that `check` uses, so no message changed. It gets a minute. What isn't proved by then is listed as not looked over, with the advice to ask again.

## Options

A power cut leaves every busy store unread, and nothing in the files tells that from a torn backup. So no rule can refuse two torn copies and accept two sound ones without reading one. Both of these were only thought about:

- Doubting only the objects with one listed copy. That reads little, but leaves the case of two torn stores, in which the removed host's folder has the last good copy.
- Reading with no time limit. `--yes` and `accept-loss` print the stakes too, and would wait for hours.

## Cost

While stores are unread, removing a host reads one copy of each of its objects that no read store has. Each examination can take a minute more, and the command makes two. With more data than that, it needs `--yes` until repair has made three copies or the stores are read, which can take hours.

A large write that was under way at the cut can have its disk listed too. In the simulator that happened 3 s after the restart, and not after 12 s. None of this was timed on real drives.

## Tests

In `unread_copies`, `a_removal_does_not_count_on_two_stores_that_are_yet_to_be_read` fails without the fix.
`a_removal_does_not_count_on_a_last_copy_that_is_yet_to_be_read` used to require that a sound last copy be doubted too. That is now read, so the test requires that only the torn one be.
`a_removal_that_needs_more_copies_than_can_be_read_in_time_is_harmless_once_the_stores_are_read` takes over the old requirement, with more data, and follows the advice.
`one_host_is_removed_unforced_while_the_others_read_their_stores` and `a_host_that_did_not_survive_a_power_cut_is_removed_unforced_and_only_its_objects_are_read` guard the common case.

The outside tests' scripts were not run again with this fix.
