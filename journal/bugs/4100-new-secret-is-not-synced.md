# Bug 4100: a power cut just after `change-secret` can lose the new secret

Status: fixed.

## How it showed

In [a walk through the manual](../new-operator.md), on six hosts with ext4 system drives. A newly installed host came back from a power cut with an empty `/etc/kelpie/secret`, which suggested trying the same with a change of the secret.

| Commands | The power was cut | Result, in one run each |
|---|---|---|
| The manual's, which had no `sync` | 6 s after `change-secret`, before the `mv` | `secret.new` was empty on all six hosts, and so was the operator's copy. Every node exited, at every start. |
| The same | 6 s after the `mv` | Nothing was lost, probably since ext4 flushes a file that is renamed over another. Other file systems weren't tried. |
| With `sync` | 5 s after `change-secret`, before the `mv` | Every node started. |

The cut was `EXT4_IOC_SHUTDOWN` without a flush of the journal. The half minute is Linux's default for writing back dirty pages, and wasn't measured.

After the first, one fresh secret in every host's `/etc/kelpie/secret` brought the cluster back with every acknowledged write. An earlier token was refused, though `token list` showed it.

## Cause

`Secrets::held_just_now` told the cluster that a file has the newest secret, so that a restart won't lose it. It only read the file, which may be in the page cache alone. The epoch that retires the old secret is then synced.

## Fix

`held_just_now` syncs each file that has the newest secret, and its folder. If that fails it logs why and gives no answer, so the change is refused. A pipe is passed over, as before. `EROFS` and `EINVAL` count as success, since a read-only file system has nothing to save. If the node may not list the folder, it syncs the whole file system. Those two cases weren't run.

`secrets::a_new_secret_is_on_the_drive_before_the_old_one_is_retired` gives a node its secret on a loop device, and copies the image after the change. It failed without the fix.

The manual keeps its `sync`, which also covers a node of 0.3.0, and one that isn't running.
