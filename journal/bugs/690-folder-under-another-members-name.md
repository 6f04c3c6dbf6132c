# Bug 690: a member's folder that starts under another member's name ends that member, and saved writes are lost

Status: fixed.

## How it showed

Two testers found it, each on real processes, from a lead.

- Six hosts lost power, and came back with their folders swapped in pairs. The first of each pair replaced the other for good, with no flag and no warning. After `accept-loss`, seven of seven flushed writes read as older data.
- One host was restored from another's backup. The healthy original halted and was dropped. With one more emptied folder and a power cut, all 16 saved blocks read as their old contents, while health was `ok`.

## Cause

An entry takes the place of the member that has its name, which is meant for an empty folder. Nothing asked whether the entry's own id was listed under another name. So one folder took two members out, and counted as one loss.

## Fix

A folder that the epoch lists can't have another member's name (`Ledger::name_if_usurping`). The node checks its stored epoch before it calls anybody, and every epoch that it then learns until it is listed.
Voters ignore such an announcement too, since the folder's epoch may be from before that member joined. The refusal names the folder's owner.

## Cost

A member that is renamed to a name which was freed while it was stopped is refused, until it has run once under its own. No format or protocol changed.

## Tests

`folders_that_are_mixed_up_during_a_power_cut_lose_nothing`, in the simulator, checks the refusal, follows its advice and reads every block.
`a_members_folder_is_refused_under_another_members_name` and `a_backup_from_before_a_member_joined_does_not_get_its_name` have the restores. All three fail without the fix.

A test from the same lead had required that such a folder replace the member, in a case that lost nothing. That half is gone, and its half for an empty folder is unchanged.

## Attack

A tester ran both original cases again on real processes. Each wrong folder was refused, no log was erased, and every saved block read well once the right folders were back.
A backup from before the other member had joined was refused too, or halted once the others were up. Two members could still swap names by way of a third, and a backup from before that started at the third try, by following the refusals. A freed name was refused as the cost says.

One way is left. With one folder emptied and the owner still switched off after a power cut, the tester followed the refusal's advice, and started the backup under its owner's name. After the other host's reinstallation and `confirm-voter`, all 16 saved blocks read as their old contents, `check` passed, and the intact original was refused.
Under a name that isn't in use there is no refusal, and the result is the same. Each showed in two runs of two. The backup rolls its owner back, which is a third loss, and reads the same on the owner's own host. With the original started instead, nothing was lost.

The refusal now advises an empty folder too, and the owner's name only for the owner's newest folder. A backup that is started under its owner's name, or an unused one, is a rollback of that node, and counts as one of the two losses.
