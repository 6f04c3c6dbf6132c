# Bug 4376: a backup store can bring back an earlier backup of the same name and key

Status: open.

Harm: data.

Known issue: Whoever controls a backup store can have an encrypted backup's name restore as an earlier backup that had the same name and key. Never use a backup's name twice. Schedules don't.

## How it showed

The manual said so, and no test did. The test below makes a backup, prunes it, makes another of that name, and has the store serve its old files. The restore succeeds, and gives the earlier backup.

## Why it is left

Those files are just what the key's holder wrote, and a restore has only the store, the key and the name. Given the same three on the day of the first backup, it had to succeed. So only something that is kept outside the store can tell, and a restore must work when the cluster has been lost. A name that is used once is that something, and a schedule's names are.

The manual also says that `prune` checks no signatures. Checking them would gain nothing: whoever can write a forged manifest can write a tombstone, or delete the files. Both arguments are only reasoned.

## Tests

`a_store_cannot_bring_back_the_last_backup_of_a_name` is expected to fail.
