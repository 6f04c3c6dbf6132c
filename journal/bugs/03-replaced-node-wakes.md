# Bug 3: A replaced node wakes, takes its name back, and lets the old VM overwrite the new one's data

Status: fixed.

## How it showed

n5 froze, and an empty n5 replaced it at another address. The old process woke and ran on unseen. When the new n5 was away for 8 s, the old one took the name back, and its VM overwrote what the new VM had saved.

## Cause

Only removal was final. A replaced node announced itself whenever its successor wasn't up, and the epoch then forgot that it had been replaced, although logs had given up its seats meanwhile.

## Fix

Replacement is as final as removal. The epoch keeps the id for ever, no voter lists it again, and other nodes reject its calls. A node that learns of it stops, and its folder is refused without `--rejoin`.

A backup from before a folder was emptied has a replaced id too, and must start with the same command line. So a replaced folder whose successor is listed at its own address and host rejoins unasked: it gets a new id, and keeps
only its objects (`membership/src/rejoin.rs`).

## Cost

A replaced host that is wanted back needs `--rejoin`. Such a backup loses its logs, which no longer counted, and its process starts twice.

## Tests

`a_replaced_node_stops_when_it_wakes_and_never_takes_its_name_back` and `a_copy_from_before_a_folder_was_emptied_joins_in_its_place_as_a_new_node`, which fail without the fix. On real processes,
`a_replaced_node_that_wakes_stops_and_comes_back_only_as_a_new_one` and `a_copy_from_before_the_folder_was_emptied_starts_with_the_same_command_line`.

In the original case the old process now stops as it wakes, and the new VM reads what it saved.

## Attack

A review found two ways in which a former node still counted, and both are fixed.

- Any other folder that answered under a voter's name was taken as proof that the voter is gone, even the one that it had replaced. While that ran at its successor's address, the successor wasn't waited for, and two
  rollbacks forked five voters. A former folder's answer now counts as silence (`membership/src/round.rs`). `a_replaced_folder_is_no_sign_that_its_successor_is_gone` fails without that.
- A node that was removed before its name was taken could write to its namesake's disks: [bug 137](137-removed-node-takes-namesakes-disk.md).
