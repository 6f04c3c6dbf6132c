# Bug 2880: `mirror` reports a copy that can't be read, after the second site lost a page of its map

Status: fixed.

## How it showed

An outside test of operations lost three of the second site's five hosts, and ran `accept-loss`. For a mirror that had lost a page of its map, the next transfer sent everything, exited 0 and deleted the older copy. No byte of the new one could be read.
Other such transfers failed with "too few nodes answer", and said that any copy was whole.

## Cause

The fix of [bug 1765](1765-mirror-never-mends.md) answers any loss by sending everything into the same inode. That replaces lost data, but the new map is built on the old one's pages.
The check also ran only if the newest copy could be a base.

## Fix

A check marks the finding of a lost page, and keeps it however many others there are. The sender refuses on that finding, before it changes either side, and says to bring back missing nodes or rename the mirror.
It checks whenever the newest copy doesn't have the second site's present serial of losses, base or no base. It also checks if the mirror can't be described, which is how a lost root shows.
A failed transfer now says only that it has harmed no copy.

## Cost

- Such a mirror waits for the operator. So does one whose lost page only an old snapshot needs.
- A mirror with no copy yet gets a quick check before each transfer.
- If the second site's node answers but its cluster doesn't, a transfer makes one more call before it fails.

A loss during a transfer is found by the next one, like a loss just after it.

## Options

None was tried.

- A diff from nothing would walk the map, but a node that has the page in its cache would pass it.
- A field in the check's report would change what nodes send each other. So the mark is the end of a sentence.
- A transfer of everything could begin from an empty map, and need no operator. That changes what a stored record means.
- The error doesn't advise deletion: a disk that can't be described may have been promoted, and older snapshots may be readable.

## Tests

`a_mirror_that_has_lost_a_page_of_its_map_takes_no_copy_until_it_is_renamed` and its twin for the root destroy just the three holders of that page, and follow the error's advice. Without the fix, `mirror` exited 0 in both. The twin's restart, which empties the caches, was added after that run.
`a_lost_map_is_reported_however_many_findings_came_first` covers a full report.
