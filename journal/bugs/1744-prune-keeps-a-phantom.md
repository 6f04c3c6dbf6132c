# Bug 1744: a backup that was given up is listed, and a prune kept it instead of the good one

Status: partly fixed.

Harm: report.

Known issue: If `prune --unfinished` gives a backup up just as it writes its manifest, and the backup is then killed, it is listed though it never succeeded. `backup verify` names it. `prune --keep` doesn't count it, and deletes it in time.

## How it showed

An outside test of backups ran `prune --unfinished` beside a backup, and interrupted that just after it had written its manifest. `--keep 1` then deleted the good backup. Such a manifest also stopped every later prune from freeing anything.

## Cause

A backup wrote its manifest and only then looked whether it had been given up. `--keep` counted every manifest.

## Fix

It now looks before too. Success and giving up both create one file, `outcome`, so only one can happen, and `--keep` counts only backups that succeeded. A manifest with neither record nor index stops nothing, and is deleted when enough backups follow it.

What is left: the manifest's request can itself be delayed beyond the whole prune, and its command killed. We didn't hide such manifests, because a real backup that has lost its files looks the same.
Only a mark that outlives the prune could tell them apart. A request can be delayed for any time, so no prune could ever delete such a mark, and the hidden manifest would still hold its name. That wasn't built, for a false line that `verify` names.

## Tests

`the_late_manifest_of_a_backup_that_was_given_up_neither_counts_nor_stops_a_prune` in the backup crate. It uses the new interfaces, so it was not seen to fail. The script that first showed it no longer does. `a_backup_that_was_given_up_is_never_listed` is the expected failure.
