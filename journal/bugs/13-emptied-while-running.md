# Bug 13: a folder that is emptied under a running node goes on counting as a copy

Status: fixed.

## How it showed

After `rm -rf` in a running node's data directory, it went on answering writes. Health was `ok`, and `kelpie check` found three good copies. Two other nodes were then lost, as `ok` allows, and saved writes with them.

## Cause

A deleted file works for as long as it is open, and nothing asked whether it still had a name.

## Fix

- Every sync ends by asking whether the file is still linked, unless the node has removed it itself. So no write is answered once its file has been deleted, however soon after.
- `Folder::check_names` compares the folder, and each open file, with what its name now leads to. That also sees a file or a folder that was moved or swapped. The node asks each second, and halts.
  A drive's probe asks too, and the drive then fails, so that its data is copied afresh.
- No file is created in such a folder. It stays empty, and the same command line, or `kelpie drive add`, takes it into use again.

A file that is overwritten or truncated in place keeps its name. That is damage, which reads and the scrubber find.

## Cost

One `statx` for each sync, answered from memory, and a `stat` of each open file every second. Health may still count an idle folder's copies for a second, or a drive's for three.

## Tests

`an_idle_node_whose_folder_is_emptied_stops_counting_and_is_refilled`, `no_write_is_saved_in_files_that_have_just_been_deleted` and `a_drive_that_is_emptied_under_its_node_is_given_up_and_can_be_added_again` in the simulator.
On real file systems, with both engines: `nothing_is_saved_in_a_file_that_somebody_has_deleted_and_its_folder_stays_empty`, `a_file_or_folder_that_somebody_has_swapped_is_noticed`, and the control
`a_folders_own_removals_and_renames_raise_no_alarm`. All but the control fail without the checks. In the original case the node now halts, is refilled when it is started, and nothing is lost.

## Attack

A review read the checks for a folder of which only some files are deleted, for the holder's thread, which shares the node's list of open files, and for alarms at the node's own removals and renames. It found nothing, and ran nothing new.
