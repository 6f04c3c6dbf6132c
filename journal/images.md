# Import and export

## The problems

Four scripts showed them on fa0616ac. An export through a symbolic link opened it with `O_TRUNC` and wrote every hole as zeros, so it filled the drive and destroyed the only backup. A reader that paused for 130 s ended the export, since the write
blocked the only thread and the node drops a transfer after 120 s. Import stored vmdk, vhdx, vdi, vhd, ova and compressed files byte for byte, and exited 0. It couldn't read a pipe.

## Export

The old code sorted targets into "regular file" and "everything else", by `lstat`. The rule now is by what the name leads to, and a regular file is only ever replaced.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the new file waits | a temporary name; `O_TMPFILE` | `O_TMPFILE`, since no handler runs on SIGKILL. `linkat` can't replace a file, so there is still a second name for a moment, but only of a whole file. NFS lacks it, so there a locked, named draft is used, and the next export clears it. That path has no test. |
| Hard links | split them, as before; write a whole copy and then overwrite in place; refuse | Refuse. Splitting leaves the other names stale without a word, and overwriting destroys them if they were made by `cp -al` to be kept. No command line says which was meant. |
| A block device | write in place; spool first; read through first | Spool first. Reading through first was built in 07a136ce, to spare the room, but a node that failed in the second pass left half of each. The spool is sparse, and `-` still writes in place. Only SIGKILL, a power cut or a local drive's failure can now leave halves. |
| A paused reader | raise the node's limit; call the node meanwhile | Call it every 20 s, with the write on another thread. The limit is what frees a disk from a client that has vanished. |

## Import

`qemu-img` follows whatever files an image names, and for a qcow2's data file and a VMDK's extents it does so even in `info`. So the header is read first, and such an image never reaches it. It gets the image as a descriptor, with the driver named
and `backing` set to null. The test turns each named file into a FIFO.

**A wrong guess:** that `qemu-img convert` fails on a truncated image. A qcow2 cut to 1 MiB converted with status 0, since QEMU reads zeros beyond a file's end. `check` and `map` now run first, and truncated files of all five formats are in the test.

A stream isn't spooled unless it holds a container. The draft disk grows by a resize for each batch of 16 MiB, so a compressed backup needs no local room.

What is inside a container is never looked at again, since a guest chose it. The same holds for an exported raw disk, which is [told by what follows the container that it seems to be](bugs/1782-export-imported-as-another-disk.md).

## Durations

`humantime` reads `5M` as five months, and sizes in the same commands use M for MiB. One type now parses every duration, and refuses that unit. A burst of `500ms` was rounded down to none, and is refused too.
