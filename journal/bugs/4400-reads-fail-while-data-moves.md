# Bug 4400: reads fail while data is moving to new hosts

Status: fixed.

## How it showed

An outside test at the limits of size and load, by a model, replaced five hosts by five new ones, and paused one of those. Sixteen disks with 480 requests a second in all got `EIO` after 25 s, though all three copies were on running hosts. Growing from five hosts to 25 did the same, and so did thirty new hosts beside deep queues, with no fault at all.

## Cause

A copy that was on none of its partition's first eight nodes was found only by asking every member, and a draining node is never among those eight.

- That search waited for every answer, so one silent host made each take 500 ms.
- A thread ran four at once. Any other read skipped its search, failed, and tried again in no order.
- Nothing remembered where a partition had been found.
- No search began until all three holders had answered, or used up their 3 s.

## Fix

[One search](../first-good-copy.md) reads each copy as soon as some node names it. It begins once a holder has refused and the others are late, and asks draining nodes with the near ones. Reads queue in order to ask everybody, and none keeps its turn for a silent host. Each thread remembers where it last found up to 4,096 partitions.

A search that finds nothing still hears every node that it asked.

## Cost

A read of data that has yet to move still asks its three holders first, which is three round trips. With many draining nodes, each partition's first search asks them all.

## Tests

`reads_of_data_that_has_yet_to_move_wait_for_no_silent_host` and `a_partition_that_has_been_found_is_not_searched_for_again`, in the simulator's `searches.rs`.
Without the fix, the first had a read wait 4.6 s, and the second made 1,280 calls, where 340 are allowed.

The outside test's three cases were run again on real nodes, once each, with no error. In the last ten seconds beside a silent host, the longest wait was 9 ms where five hosts were being replaced, and 14 ms where twenty had joined. With thirty new hosts on eight cores, 2,048 open requests were served at 3,500 to 6,900 a second, against 1,100 before, and the longest waited 1.6 s.
