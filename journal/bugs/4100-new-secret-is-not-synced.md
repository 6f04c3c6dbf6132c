# Bug 4100: a power cut just after `change-secret` can lose the new secret

Status: open.

Harm: stop.

Known issue: **Power cuts.** If the power fails within about half a minute of `kelpie cluster change-secret`, and `secret.new` wasn't synced, that file can be empty afterwards, and its node exits with "its secret has been retired". Sync it first, as the manual's commands do. If every copy is lost, put one new secret on every host, and recreate the tokens. No data is lost. No test repeats it.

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

`Secrets::held_just_now` tells the cluster that a file has the newest secret, so that a restart won't lose it. It only reads the file, which may be in the page cache alone. The epoch that retires the old secret is then synced.

## Fix

Untried: sync that file and its directory in `held_just_now`, and answer `None` if that fails. A read-only file system, such as a container's mounted secret, may refuse the sync and needs none.
So far only the manual has changed.
