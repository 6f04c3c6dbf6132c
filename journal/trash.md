# Protection, and the trash

**Problem.** In an operator's trial one command, with no question, deleted the template of 200 clones. Drivers delete at a platform's word, too. [The manual](../docs/deleting.md) has the result.

Only the chosen designs were built. The others were thought through, and not tried.

## Where the state is

A delete is decided in the disk's log, so whatever refuses one must be there too, or the two would race. The catalog gets a copy with the disk's listing, as it does of kept snapshots, and gives the disk another name in the same change.

| A disk in the trash is | |
|---|---|
| Only renamed and labelled | Its URLs would go on working, and it could be attached while its time ran |
| A hidden snapshot of a deleted disk, and `undelete` a rollback | Every refusal would come for nothing. But much rests on a deleted disk staying so |
| **A live disk with a mark** | Chosen. Bills, checks and repairs needed no change |

`Meta` can't gain a field, so `deleted` became an enum whose first two variants encode as it did. It remembers the last stay for good, because a URL that had never been used would otherwise work again after `undelete`.

A stopped disk is deleted without its log being read, so that asks the catalog whether it is protected.

## Names

The name is free at once, since Proxmox gives a VM's next disk the same one. The made-up name begins as the old one did, so the same tokens reach it, and it counts in their share of the catalog.

`undelete` is a rename and then one record, made by the client. In the other order, a crash would leave a live disk under a made-up name, which a repeat couldn't find. This way a name that is taken changes nothing, and a repeat finds the disk by its label.
The cost is that a disk whose `undelete` was cut short stays in the trash under its own name. The command never guesses between two disks that had one name.

The first plan left the trash out of listings. Every bill that is made from a listing would then have missed it.

## Time

| Option | |
|---|---|
| A date, by the clock of whoever looks | One host that boots in the wrong year empties its shards' trash |
| A date, by most voters' clocks | One bad time server does the same to all |
| The shard's owner counts on its steady clock | One clock that races is enough |
| **Stretches that three steady clocks agree on, added up in the shard** | Chosen |

It takes the third longest of up to five readings. The shortest would let one stopped clock keep the trash for ever. Three clocks that race do empty it early, and nothing without a clock could tell.

A stretch names the one before it, so two owners can't count the same time. The first version numbered them, and numbers repeat once a shard has been lost; they are random now.
A disk's first stretch counts for nothing, since it began before the disk came. The next begins as soon as one is counted: waiting for the next round of chores would, by arithmetic, have doubled every stay in a shard with constant arrivals.

The delete at the end is an ordinary one, with the count of commands from a look that found the same stay. `undelete` has a delete's subject, and so supersedes it.

## Backups of a protected disk

Backups and mirrors delete their last snapshot each time, so protection would have made them fail. Exempting names that begin `backup-` would take a name for an identity. They say so instead, with `delete_own_snapshot`, and only after a refusal, since 0.3.0 has no such command.

## Checks

`kelpie-sim --groups` has a disk that is protected, thrown away for 2 to 13 s, and brought back or left. It must stay for its time by the world's own clock, unless the seed has had three faults of clocks.
Scripts cut the power at 24 moments of a delete and an `undelete`, run `undelete` into the end of a stay, and have two clocks run at three times or a tenth of their rate. With `TrustFastestClock`, one fast clock empties the trash early.
The script with constant arrivals first got ids from a helper that lists all disks and then shows each, and so failed when one's time ran out in between. It now asks for the one disk.
There is no exhaustive model of this.

In the [groups' setting](snapshot-groups.md#timings), each of the four commands took 18 to 27 ms, but for one `undelete` of a well-filled disk, which took 499 ms and wasn't traced. Of 64 disks that were given 20 s, the last went 22.6 s after the last command.
