# Knowing that a store is whole

## The problem

A start reads only a store's log. A backup of a running node may have an older data file beside it, and health was then `ok` with blocks missing ([701](bugs/701-short-store-counts-as-good.md)). Two fixes looked for signs of a copy, in birth times and in short files. A backup that is copied back in place leaves neither, as its test showed.

The burden has to be the other way round: a store is read unless something shows that it is whole.

## Options

Only the last was built. The others were reasoned about.

| Evidence | What it really proves |
|---|---|
| The keeper's marker in `--run-dir`, with the log's position | That the *log* hasn't gone back. The torn backup has the newest log, and would pass. It also proves nothing after a reboot. |
| A record of a clean close, in the store | That the store was closed when *that file* was copied. A backup that spans the stop has the record and an older data file. |
| A stamp in each data file, matched against the log | That one page of the file is recent. To be exact it needs a write for each commit, and tools that copy in order. |
| A file that is never written, whose change time is noted | That no tool has rewritten every file. `rsync --inplace` skips it. It would have spared the reading after a crash. |
| Reading at every start | Everything, at hours for each upgrade. |
| **Every store file's change time, noted at rest** | That nobody has written to any of them since a process that knew the store to be whole. |

A backup has everything that the files had, so the evidence must be something that can't be copied. `ctime` is that, on every POSIX file system, and it needs no birth times. It is only compared for equality, so no clock decides. The note can lie beside the store, since a restored note names old times.

A volume snapshot keeps the times, and passes. That is right: it is atomic, and so whole.

## What it costs

A store that is being written when its process dies can't be told from one that was restored just afterwards, so it is read: six hours for 4 TiB, while it serves. A crash under load cost nothing before. SIGTERM now closes the stores first, so that upgrades and reboots stay free.
Each drive's files are looked at once a second, and a store that comes to rest makes one small synced write.

`drive-origin`, the look for short files and the saved doubt are gone. The last had two windows in which a crash lost it. Now the doubt is the lack of a note.

A power cut may lose a change time that `fdatasync` didn't store. That only causes a reading.
