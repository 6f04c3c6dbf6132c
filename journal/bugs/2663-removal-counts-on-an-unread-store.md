# Bug 2663: a removal counts on last copies in a store that is still being read for damage

Status: partly fixed.

Harm: data.

Known issue: Removing one host needs no `--yes` if one other copy of some data is lost or damaged, and the third is damaged in a store that is still "being read for damage". After a restore, remove no host until `status` stops saying that, and keep its folder.

## How it showed

An outside test of operations had two of five hosts off, and started a third with the end of a data file missing. `member remove` of the two exited 0 and listed nothing. Seconds later 4 MiB were lost, which only they had. That breaks C8.

## Cause

An unread store made the examination run, but that goes by what each store lists, and reads nothing.

## Fix

When two hosts' copies would be gone, the disks that seem safe are examined again without the nodes whose stores are unread. Those that need them are listed as not looked over, with the advice to ask again after the reading. Small stores get 5 s to finish first.

## What is left, and why

Beside one lost host, unread stores are still believed. A power cut leaves every busy store unread, and nothing in the files tells that from a torn backup. So doubting them would have every removal of a host that didn't survive a power cut need `--yes`, and list every disk.
The loss takes two more copies besides the removed one. An outside test of the fix lost the second by a drive that was given up, and by a node that had just joined the removed host. The epoch lists both as it lists a restart, which every host has had after a power cut.

## Cost

After a power cut or crash, removing two hosts needs `--yes` until the others have read their stores, which can take hours. It may list disks that have two unread copies. The examination can take twice as long, and 5 s more.

## Tests

`unread_copies::a_removal_does_not_count_on_a_last_copy_that_is_yet_to_be_read` fails without the fix. It also asks again after the reading, with a torn store and a sound one.
`one_host_is_removed_unforced_while_the_others_read_their_stores` guards the common case. `a_removal_does_not_count_on_two_stores_that_are_yet_to_be_read` is expected to fail.
The script that first showed it was run once on a debug build. The reading ended within the 5 s, and the removal was refused for the disk's last copies.
