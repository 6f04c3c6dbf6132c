# Bug 3890: a node of 0.3.0 that runs on through a restore can cost restored blocks

Status: open.

Harm: data.

Known issue: If a cluster's folders are restored while a host that still runs 0.3.0 runs on with busy disks, some restored blocks of those disks may give errors, even once the backup's side is kept. Stop every node before a restore. If one was missed, stop it and restore again. No test repeats it.

## How it showed

In one real run of seven, with the fix of [bug 3822](3822-old-survivor-hides-the-fork.md). Five hosts of 0.4.0 were restored beside one of 0.3.0, which served four busy disks. They were confirmed and rebooted, the survivor was upgraded, and the backup's side was kept.

No undone write was read. But 21 blocks of one disk were damaged on all three homes, two of which had been restored, and `status` and `check` named them.
They lie in one run of 32 blocks, and are exactly those of that run which had been written since the backup. The last such write came 0.7 s before the restore.
Two more runs of the very same steps were whole. So were two with every host on 0.4.0, one in each format, which is too few to rule that out.

## Cause

Not traced. One guess is that the survivor's write-back replaced them in place. [Bug 1728](1728-later-folder-is-taken-up.md)'s first rule is that a writer sends changes only in an epoch in which its keepers have confirmed it, and a gateway of 0.3.0 doesn't keep it.
Against that, its writer had lost the log 17 s before the restored holders were listed, so the change would have had to outlive it. The other guess is that repair copied the survivor's blocks, which would not depend on its release. The survivor did send eight copies before the voters were confirmed, but runs that stayed whole log such repairs too.

## Why it stays

It was found minutes before the last change of 0.4.0, and has no expected failure yet.
Left to try: to read what repair may send from a later folder to a restored holder. Then a switch in the simulator that turns that first rule off, and a restore in the middle of a write-back. If that repeats it, a holder that started behind its anchor could take no change from a node of 0.3.0 that hasn't restarted since.
