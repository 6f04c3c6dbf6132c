# Bug 4360: a file's contents make the CSI driver format a volume that is in use

Status: fixed.

## How it showed

An outside test of a hosting company's month, by a model, filled a pod's volume with a file that repeated one sentence. At the pod's next start `NodeStageVolume` succeeded, and the volume was empty, in 2 runs of 2 (K3). Whoever could upload a file could do that.

## Cause

A guest's bytes were taken for a right. The mark of an unfinished formatting was a constant in the device's last block, and was believed before anything else was looked at. The new file system left that block out, but `resize2fs` took it in at the first mount.

## Fix

Nothing in a disk's bytes can have it formatted any longer. While the driver formats, it keeps a synced note beside its socket, with the kernel's name for the device's back end. That name is a hash of the token of one part of one reservation. A disk that has data is formatted only if all of these hold:

- This host has such a note for the disk's id. A volume of 0.4.0's has none, and nor has a clone, a restore or an import, which get new ids.
- The device still has that back end, so nobody else has had the disk. It stays the same across a reboot.
- The superblock, if there is one, shows no mount. A driver of 0.4.0 would leave the note behind.

The note goes before the first mount, and before the volume is given out as a block device. A host that is asked to unstage finishes its formatting first.
If 0.4.0 was killed just before it erased its mark, the driver erases it, since another host may still run that release. It does so only if that block is outside a file system that was never mounted.

Only the last of these was built:

| Where the record is | Against it |
|---|---|
| The last block, with the disk's id | Ids can be guessed |
| The superblock's own sector | `mkfs.ext4` wipes that first, so the file system would have to be made in a file and copied. A raw volume's guest can write there too |
| A label | A mapper sets none. A driver of 0.4.0 wouldn't clear it, and a lost catalog can bring it back |
| Nowhere: make the same image each time, and format if the disk has only its blocks | Growth or another `mkfs.ext4` changes the image |
| **A note on the host** | The cost below |

## Cost

If a host is lost for good in the moments of a formatting, the next one refuses that empty volume, and says to make it again. So it does for one that 0.4.0 left half formatted. `strace` shows that `mkfs.ext4` 1.47.0 syncs all else before it writes the superblock, so such a volume is never mounted half made.

## Tests

`a_pod_keeps_its_files_and_only_a_disk_with_no_data_is_formatted` puts the old mark in a used clone, damages its superblock too, and brings back notes that are out of date. `an_old_mark_is_erased_only_if_it_is_beyond_the_file_system`. A reboot during a formatting wasn't run.

The outside script no longer shows it. The test wasn't run without the fix.
