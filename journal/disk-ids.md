# Disk ids and listings, when a shard's log may have gone back

## Ids

A shard counted its ids, and a restored one counted the same ones again. A new disk then found another customer's objects under its id ([bug 750](bugs/750-backups-made-in-turn.md)). The first fix skipped 2²⁴ ids when a restore was noticed, which it never
is after snapshots of volumes, and two restores of one backup skipped to the same place.

Now every takeover that must [branch](branches.md) commits a random place to count on from. By itself, before objects had branches, this made `a_new_disk_reads_nothing_of_one_that_only_the_last_snapshot_of_a_volume_has` pass.

| Option | Verdict |
|---|---|
| A random id for each disk | Reasoned. Tombstones are free only because issued ids form ranges. This would keep one for every disk ever deleted. |
| A random start in 55 bits | Reasoned. Two histories of 10,000 disks in a shard collide once in 10¹². But ids are numbers in the API's JSON, and JavaScript and older `jq` round those above 2⁵³. |
| A random start in 45 bits | **Built.** Once in 10⁹, and the shard keeps one range for each branch in which it made a disk. |

A shard calls an id dead only inside its own ranges. So the log and objects of a disk that a restore has undone are never freed, if a later host has them. Freeing them was rejected, by reasoning: a clone in a shard with a later backup may still read them.
Listing them as `recovered-*` after every power cut was rejected too, since that search needs an answer from every member, and a later folder has only a part of such a log.

After a salvage, lost records may have drawn any prefix, so every id outside the shard's ranges is in doubt, and a log with such an id is listed again.

## Listings

The catalog's copy of a disk's size and reservation was ordered by the position in the disk's log. That was already wrong after a salvage ([bug 668](bugs/668-list-keeps-a-lost-change.md)), and without leaps, positions repeat at every branch.

Branches are random, and so have no order. Numbering them would be one more counter that a restore takes back. Instead a writer that meets another branch's listing has itself confirmed, and then replaces exactly that one. A late message from an older writer names
a branch that is no longer there. It costs one more call and one round, once for each branch.

Where neither record is left ([bug 667](bugs/667-list-lacks-a-reservation.md)), the list says `unconfirmed`. Only a stopped disk stays so, and deleting that takes `--force`. A disk of which no member has a log needs none, since no VM can be served from it.
