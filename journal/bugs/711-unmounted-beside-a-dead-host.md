# Bug 711: hosts that start unmounted while another is dead can lose saved writes

Status: partly fixed.

Known issue: a node that starts before its data file system is mounted replaces itself. If that happens on two hosts while a third is gone for good, or on one while two are, only `accept-loss` can take saved writes from the real folder, and they are lost if it is run before that folder is back, or if a node crashes in the middle of it. A disk that was created while only those three hosts were up is lost in any case. Keep a node from starting unmounted, as the runbook says under "A dead data directory".

## How it showed

A developer varied [bug 710](710-three-unmounted-hosts.md)'s test. One of the three keepers with the last writes is destroyed, and the other two start once on empty folders. After `accept-loss` the slots read as the older data.

## Cause

An unmounted folder looks just like an emptied one, and promise O1 has that take its place unasked. Bug 710's rule counts only replacements, so these two are admitted, and the dead host is the third loss.
When the real folders came back they took new ids, and erased their logs.

## Fix

A replaced folder keeps its log file when it takes a new id. Each log there names its keeper, and those of an earlier id are **relics** (`log/keeper/relics.rs`). A relic has no seat, makes no promise and shows no roster, so no takeover counts it, and the models are unchanged.
A salvage takes its checkpoint and records as it would a rolled-back keeper's, if the newest roster seats that earlier id and lists the same salvages. A salvage's own roster never seats it, so a folder that returns afterwards changes nothing.
A relic is dropped when a writer installs its log or a pointer on that node, when it is found damaged, and once health has been ok without its id. A folder that an operator removed still erases its logs.

## What is left

- **The loss is accepted before the folder is back.** Until then the cluster has seen exactly what it would if the folder had been emptied, and there it must serve the older data once the operator says so. An answer that has shown a write to be lost may never change, so the folder's return can't mend it.
  Only a refusal to start could prevent this, as below.
- **The salvage is interrupted** between storing its roster and committing the records. An ordinary takeover finishes it, and that reads no relic. For a tail of eight blocks the simulator's window is under a millisecond.
  Having the last keepers accept the records before they store the roster might close it, but that reverses two steps of every takeover, and wasn't built.
- By reading, not by a run: a relic isn't used if no member knows a roster that seats it, or once a writer that lacks its records has begun to install the log there.

## What was tried

Only the fix above was built. These were thought through:

- Counting hosts that are down or out. When the voters decide, a dead host looks like one that is slow to boot. So after a power cut two emptied hosts would wait for it even where no log needs it, and a single one for a rack that is switched off.
  Logs wait for a node that isn't admitted, so this would stop disks within two losses. It also misses a host that dies just afterwards.
- Counting removed hosts. The losses don't say whether one was drained first, so one emptied folder after two planned removals could need an operator. In the test the removal comes after both replacements anyway.
- Refusing to start. A bare mount point and an emptied folder give the node the same files and the same command line, so O1 allows a refusal only on evidence from outside the folder. The packaged unit has some: systemd documents that `StateDirectory=` makes it require
  the mounts of `/var/lib/kelpie`, if they are in `/etc/fstab`. A note of the usual mount point, as for drives, would have to outlast a reboot, and a node has no such place.

## Cost

Format and protocol: a keeper's id in each log's duty, and a field in its answer to a poll. Neither version was raised again.
The old logs take room until they are dropped. The log is still stranded until `accept-loss`, whose list of what is at stake ignores relics, and so may name writes that it then saves.

## Tests

`two_hosts_that_start_unmounted_beside_a_dead_one_lose_no_saved_write` failed before the fix. `a_salvage_takes_up_the_records_or_the_checkpoint_of_a_folder_that_was_only_unmounted` adds two dead hosts, write-back and a restart.
`a_folder_that_is_mounted_only_after_the_salvage_changes_no_answer` is the control. Variants with large writes, a snapshot, a stored inode and a gateway that outlives the three were run by hand in the simulator, and lost nothing. None was run on real processes.
`a_salvage_that_is_interrupted_still_takes_up_the_records_of_a_folder_that_was_only_unmounted` is expected to fail.

## Attack

A tester ran the fix on real processes: eight hosts, with mounts swapped under them, and kills standing in for power cuts. Verdict: **keep**. Most variants ran once.

Three keepers alone saved a write on four disks. One was then removed, and two started unmounted, were mounted, and `accept-loss` was run. Before the fix all four disks read the older data. With it all read the saved write, also after a restart, and health was `ok`.
The same held with two dead hosts, fourteen hosts, write-back, large writes, separate drives, tails of 1,600 blocks, clients that kept reconnecting during the salvage, and a folder that was unmounted twice before a power cut.
It also held with the real folder's drive full, with all the other hosts' full, with rot in one of two relics' files, and with every node killed once in the middle of `accept-loss`, which missed the known window.

With the only relic's files zeroed the node started, and the disks read the older data. A folder that was mounted after the salvage changed no block that could be read.
Relics from before ten deletions and ten overwrites brought nothing back when three other hosts were given up, and their room was free once health was `ok`.

Two things fall short:

- **A disk that was created while only those three were up is still lost**, although its folders are back before `accept-loss` and nothing crashes. This is the case above in which no member knows a roster, and the known issue doesn't name it.
  The catalog's relic saves its name, but nothing reads its log's. So it is listed, every attach fails with "too few nodes answer", and health stays `degraded` and, once the disks have been looked over, names it. It can be deleted. `accept-loss` doesn't list it.
  That was 13 of 13 such disks in two runs. Before the fix the names went too, under `ok`. With the folders never unmounted, 12 of 12 read their write.
- **A relic can bring back an unanswered write that a read had shown to be absent.** The gateway alone stored it and died, three other keepers served the read and were destroyed, the fifth had been off, and the gateway's host started unmounted once.
  After `accept-loss`, 5 of 11 disks showed the write, against 0 of 3 before the fix. But the old programs do the same if that host simply restarts (5 of 11), so this is what any salvage does with a keeper that was away, and it takes three losses.

In three runs with long tails, `check` counted up to seven leaked objects straight after a restart of all nodes. A repeat of one counted none, and the cause wasn't looked for.

By reading, not by a run: only a poll's answer and the two reads of a salvage see relics, and every member is asked before a salvage. One damaged body that a running node finds drops the log's whole relic.
Folders from earlier in this format version can't be read, since a duty has a new first field. Old backups, other clusters' folders and a deletion that only a relic has weren't run.
