# Bug 3000: hosts that go back whole, with their anchors, can bring old data back

Status: open.

Harm: data.

Known issue: If a host is rolled back together with its anchor, the files by which it would notice a rollback, it can't tell. Three such hosts can serve old data with no warning, and so can two beside hosts that had left the cluster. A host that is left out of such a restore can bring back writes that the restore undid. A rollback of the data volume alone also goes unseen if its snapshot is from the last second before a power cut, or from a time when the anchor wasn't being saved. Never restore an anchor with its data directory, unless you restore or empty every host.

## How it showed

It is what [the anchor](../anchor.md) leaves of bugs 2, 127, 130, 136, 1728 and 2801. Their expected failures roll back whole hosts, and fail as they did.

## When a host goes back whole

That is whenever its anchor knows no more than the old folder does.

| How | Then |
|---|---|
| Images of both drives are put back block by block, on bare metal | Nothing shows. Under a hypervisor or on one drive, the voters wait for an operator, unless [`anchor` is set falsely](3001-an-operators-word-is-false.md). |
| The volume goes back by less than the floor lags, which is a second and one sync, and the power fails or the process is killed before the floor has moved | Only that second's frames are lost. The stamp tells any snapshot from before the last start or clean stop, and the record any from before the last vote. |
| The volume goes back to a time since which its anchor's drive has hung or been full | The same, for all of that time. Health isn't `ok` after ten seconds of it, and the host can't vote. |
| The volume goes back to a time since the host last ran a release with anchors, or an older release starts on it first | 0.3.0 neither saves nor reads an anchor. So it is with the very first start on 0.4.0. |
| The volume goes back to before its first anchor, and the anchor or the folder's identity is lost | That is the whole host of that time. |

## What it can do

| Variant | Was bug | Expected failure |
|---|---|---|
| Two members and a former one go back, or the former one is emptied, and reach only the other voters of that time. The old cluster is back, if it had under ten hosts. | [2](02-removed-voter-forks.md), [136](136-five-voters-rolled-back-with-former-ones.md) | `a_removed_voter_on_an_older_copy_makes_no_epoch_with_two_that_are_lost`, `an_empty_folder_under_a_removed_voters_name_makes_no_epoch_with_two_that_are_lost` |
| The same, with a member that was restored long ago and left off. A disk is served as of the backups. | [127](127-keeper-restored-long-ago.md) | `keepers_that_were_once_the_voters_do_not_serve_a_log_that_has_left_them` |
| Two go back, and `status` advises removing a node that was removed long ago. Disks then read as of the backups. | [130](130-removed-a-second-time.md) | `a_node_that_was_removed_long_ago_is_not_given_up_again_on_an_old_epoch` |
| All hosts but one are restored. That one brings back undone changes that were still in a log, and can cost restored blocks. | [1728](1728-later-folder-is-taken-up.md) | `a_later_folder_brings_back_no_write_that_snapshots_of_volumes_undid` |
| Three hosts get later images after a restore. A disk that it left stranded opens with undone writes. | [2801](2801-three-later-folders-complete-a-stranded-log.md) | `three_later_images_bring_no_undone_write_back` |
| The three keepers of a write go back by under a second, and it is undone. | | `volumes_that_go_back_by_less_than_a_tick_undo_no_write` |

In the first three, one anchor that stayed is enough to stop them. Two hosts that go back beside `cluster resume` are [bug 3001](3001-an-operators-word-is-false.md).

## Why it stays

Take two histories that are the same until the power fails at time T. In the first, the hosts are started again. Nothing is lost, so they must serve, with no operator. In the second, images are made at T, the cluster goes on, the power fails again, and the images are put back while whoever knows better is silent.
Every bit on every drive of the running hosts is the same in both, memory is empty, and no answer may rest on a clock. So they do the same in both, and serving is stale in the second. [The fault model](../../docs/internals/rollbacks.md#ghosts) has the case with the fewest losses.

Only a counter in hardware, or an operator's word after every power cut, would end it. A node asks for that word wherever images are easy to make.

The last second has the same proof: until the floor is saved, the anchor has the bits that it had at the snapshot.

## Syncing the floor before each answer

This was built as a trial of some 30 lines, and not kept. `answer_synced_appends` waited until the anchor had saved a floor above its frame, and `raise_floor` lost its tick. The two syncs can't overlap, or a plain power cut would accuse hosts (`FloorFollowsSync`, in the model).

It ends the last second: `volumes_that_go_back_by_less_than_a_tick_undo_no_write` no longer failed. Hosts whose anchors go back are as they were, so the bug stays.

But every write then needs the anchor's drive, which is the host's system drive. `no_write_waits_for_anchors_that_hang_fail_or_are_full` failed: full root file systems, which fill on all hosts alike, stop every disk. Answering without the anchor after a timeout would bring the variant back.
That would trade a fault within the promises for three rollbacks, which are beyond them.

| Durable write at depth 1, in ms | p50 | p99 | Writes in 5 s |
|---|--:|--:|--:|
| As shipped | 0.91, 0.72, 0.76 | 7.9, 6.5, 8.1 | 3,281, 4,277, 3,316 |
| With the floor synced | 2.89, 3.80, 3.94 | 11.7, 12.5, 12.4 | 1,382, 1,199, 1,046 |

Those are three alternate runs of `kelpie bench --mix write-flush --depth 1` on five nodes of `kelpie up`, with a debug build on three cores and one shared drive, at a load of about 70. The trial's floor passes between two threads, which a finished one needn't, so the least that it could cost is the second sync.
