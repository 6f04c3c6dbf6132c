# Bug 1728: one later folder brings undone writes back, and turns restored blocks into errors

Status: open.

Harm: data.

Known issue: If a cluster is restored but for one host, which then starts on its later folder, disks can read undone writes and lose restored blocks, with health `ok`. Restore every host before it starts.

## How it showed

An outside test of suspected bugs copied seven hosts while all were paused, so that their later folders were of the backup's epoch. Six were restored and confirmed. 35 s later the seventh, no voter, started on its later folder.

Of 8 disks, 4 or 5 read the undone writes, with health `ok` and `check` passing (2 runs of 2). If those writes had been written back, 8 or 9 blocks of 32 also gave EIO, and `check --repair` called them lost, though the backup had them whole (3 of 3). That breaks promise D24.

## Cause

This is from reading the code, and no patch has confirmed it. After a restore, a log's first takeover waits for every member (`Answers::further_witnesses`), so no new branch has begun when the late host starts.
Its folder then counts like any keeper's, and the takeover takes the highest mark and the records after it (`log/src/takeover.rs`). That mark names versions which the restored holders never had.

The fault model says that such a folder is taken up unasked, but not that restored blocks are lost by it.

## Fix

No fix has been tried. These are left to try:

- Have the confirmation record which members had started on copies. A folder that comes afterwards, is no copy, and has more of a log than they have would be a side of a fork, for an operator to choose. The disk would then also wait where that folder is the right one.
- Have the first takeover after a restore pass over a mark whose versions the holders lack. That would save the restored blocks, but not keep out undone records.

## Tests

They are in `sim/mistaken_histories.rs`. Each case gave the same result on all of 32 seeds.

| Test | Result |
|---|---|
| `a_later_folder_that_starts_after_the_confirmation_brings_no_undone_write_back` | Expected to fail |
| `a_later_folder_that_starts_after_the_confirmation_destroys_no_restored_block` | Expected to fail |
| `a_host_that_is_restored_and_starts_after_the_confirmation_leaves_the_backup_whole` | The control, which passes |
