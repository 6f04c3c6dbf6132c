# Bug 2075: one hung FUSE drive silenced its node, which stayed `up`

Status: fixed.

## How it showed

An outside test of the operator's tools, on three hosts. A guest on another host got I/O errors, and the drive couldn't be removed.

## Cause

io_uring begins a FUSE file's reads and writes on the thread that submits them, and they can block there. That was the holder's thread, which is also the one that would have set the drive aside.

## Fix

Operations on FUSE files are submitted with `IOSQE_ASYNC`, so a kernel worker waits instead. That costs them a switch of threads, and other file systems nothing. NFS and the like weren't tried.

## Tests

`a_file_on_a_hung_fuse_drive_does_not_block_its_event_loop`, in the stage `devices`, which failed without the fix. Its first form, a lone write, passed without it. The script that first showed it no longer does.
