# Bug 2275: after a restore, a host that has been through a later power cut can't rejoin with its copies

Status: open.

Harm: stop.

Known issue: **Restoring or rolling back hosts.** After a restore, `--rejoin` refuses a host whose data directory has been through a power cut since the backup. Put back that host's backup from the right time, or empty it.

## How it showed

In an outside test of restarts. The host was named in `accept-loss` and started with `--rejoin`, as its own message advised, and stopped with the same message each time. 0.2.0 does the same.

## Cause

The power cut began an era that the restored cluster has never heard of, so the folder has the bits of a drill's. `--rejoin` takes such a folder only if [the cluster's era was forced](911-lost-hosts-of-an-unheard-era.md).

## What was tried

Letting in any folder whose node was given up, if neither history leads to the other. That lets a drill's folder in too, and `the_folder_of_a_drill_cannot_rejoin_once_its_host_is_given_up` failed.

The message now says what to do if `--rejoin` changes nothing.

## Tests

`salvage::old_logs::a_host_that_was_left_out_of_a_restore_rejoins_though_it_has_an_era_of_its_own` is expected to fail.
