# Bug 4209: if three drives each destroy the same last write in a power cut, the disk goes on without it

Status: open.

Harm: data.

Known issue: **Power cuts.** If a saved write is the last one on all three of its keepers as the power fails, and all three drives destroy it, the disk goes on without it, and nothing says so but a warning in those nodes' logs. That is three losses at once, where Kelpie promises to bear two.

## How it showed

It is the price of [bug 1713](1713-cut-leaves-unreadable-sectors.md)'s fix, and the fault model has stated it since. A reading of the documents by a model pointed out that it breaks D3 and D4 as they are written, and wasn't listed.

## Why it stays

Take two histories. In one, a write is on its way to three keepers when the power fails, and the cut spoils the sectors that each was writing. Nobody was answered, so nothing is lost, and that is one ordinary fault, after which disks must return with no operator.
In the other, the three had synced it and the guest was answered, and then the cut, or anything else, spoiled the same sectors.

Every drive has the same bits in both. A keeper writes nothing between its sync and its answer, and the guest's memory is gone with the power. So whatever Kelpie does in one, it does in the other: it stops sound disks after a plain power cut, which was bug 1713, or it goes on here.

To tell them apart, each keeper would have to sync a second sector before it answered. That doubles the wait of every write, and a drive that destroys one synced sector can destroy both. It wasn't tried.

The window is short: a keeper's next frame shows that the last was synced, and when none follows, its manifest does within about a second. Beside any keeper that is lost, the doubts count as losses, and the disk waits.

## Tests

`last_frames::a_saved_write_that_three_drives_destroy_in_a_power_cut_is_missed` is expected to fail. The model `last_frames` shows that it takes three such losses.
