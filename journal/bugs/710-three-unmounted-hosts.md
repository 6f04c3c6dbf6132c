# Bug 710: three hosts that start before their data file system is mounted lose saved writes

Status: fixed. What is left is [bug 711](711-unmounted-beside-a-dead-host.md).

## How it showed

A tester cut the power of eight hosts, and started three that weren't voters on an empty mount point. They replaced themselves at once. Mounted and restarted, their intact folders rejoined unasked, and erased their logs.
After the `accept-loss` that `status` then asked for, six of six flushed writes read as the older data.

## Cause

The voters admitted any number of empty folders in members' places, as long as at most two were voters. A replacement is final, so the third one gave up the last copy of some records, on no evidence but an empty folder.

## Fix

The voters don't replace a third host's folder while the epoch's losses list two other hosts' that were replaced. That node waits, and `status` says why. It is admitted once its old folder is back, once `member remove` or `accept-loss` has given that up,
or once it has gone out and health has been ok without it. The first two still lose their logs, which is within two losses. The rule only narrows what voters propose, so the model is unchanged.

The tester also suggested not erasing logs unasked. That was built later, for bug 711: they never count again, but a salvage reads them.

## Cost

Availability, beyond two losses only: a third host that is emptied before health has been ok waits for an operator or for `repair-after`, even if no log needs it. If something else keeps health from being ok, the first two stay on the list however long ago they were.

## Tests

`three_hosts_that_start_unmounted_lose_no_saved_write` checks the wait, the advice, and every slot after the advice is followed. `a_third_empty_folder_joins_once_the_old_one_is_given_up` follows the other advice.
`a_third_hosts_folder_is_not_replaced_before_a_repair` checks what counts.

A test in `losses.rs` had three drives replaced in turn with no operator. It now checks the wait and the advice, follows that, and then checks as before that the disk is named as harmed, and every slot too.
`an_emptied_hosts_data_survives_its_other_two_holders_before_that_host_has_filled` likewise follows the advice for its third host.

Ten of the membership's own tests replace three hosts or more in all, and their nodes have no surveyor, so the third waited for ever. They now give its all-clear (`record_repair`) where every member is up: between a storm's rounds, and after replacements.
Their seeds, limits and faults are as they were, but the extra epoch shifts what a storm's seed does in its later rounds.

## Attack

A tester ran the first case again, and no write was lost. The third host also waited in clusters of three to six hosts, with two nodes to a host, beside a host in maintenance, and across a power cut. Mounting it always brought everything back.
`member remove` let the empty one join, and asked for `--yes` where data was at stake. Five replacements in turn on three hosts, with `ok` between, never waited. Three things were found, and none loses data:

- **A third that has gone out was never admitted while it ran** ([bug 713](713-third-folder-waits-for-itself.md), since fixed), in 4 runs of 4, although all was repaired without it. Its own wait is listed as a problem, so health isn't `ok`, and the surveyor never clears the losses. `status` also goes on saying that some data may have no copy left.
  With that node switched off until health was `ok`, it joined at once, in 2 of 2. `member remove` ends it too.
- If three hosts have run unmounted past an `ok`, and are then all mounted, the third rightly waits. But `status` advises mounting it, and the last copies are in the folder under the mount point. Unmounting it brought back six writes of six.
- With three hosts, `status` also advises `confirm-voter` while the third waits. That succeeds, and changes nothing. This and the last became [bug 2424](2424-confirmation-that-changes-nothing.md).

A tester who hadn't written the change checked the changed tests. The all-clear was needed: without it the same ten membership tests fail. No limit, seed or assertion of theirs changed, and it adds one, that every member is up.
It stands in for what the surveyor does, and comes only where the cluster has settled. No storm now begins with replaced folders unrepaired, so none tests the wait.

The all-clear shifts the later rounds of eleven of the twelve pinned seeds; 453 gets none. But seeds 453 and 14660 had stopped showing their bugs already: each passes with its own fix taken out, also with this rule and the all-clear taken out.
The other ten weren't tried in that way. `a_voter_gives_up_its_round_once_another_has_decided_the_epoch` passes without its fix too, as does every membership test outside the random storms, so nothing is known to guard that fix.

The tests in `losses.rs` and `links.rs` had to change, since they expected the third folder to be admitted unasked. They keep every check of data and health, and the first adds a check of each slot. Two other tests in `losses.rs` still have a loss noticed with no operator.
The second's `member remove` also went through without its `--yes`, in one run.
