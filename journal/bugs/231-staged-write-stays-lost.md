# Bug 231: a large write stays lost after the hosts that have it rejoin

Status: open.

Known issue: If `accept-loss` gives up all three hosts that have a recent large write, its blocks stay unreadable even after those hosts `--rejoin` with their folders whole. They give errors, and never wrong data, until they are overwritten.

## How it showed

In [the check of the promises](../promise-checks.md), three of seven hosts died under load, were given up, and rejoined intact. In one run of two, 23 blocks of one disk still failed, `check` found them damaged on all three holders, and health stayed `degraded`.
O10 says that `--rejoin` makes the disks that lacked a removed node's objects whole.

The original case of [bug 64](64-recovery-never-ends-after-rejoin.md) shows it too. There `check` also lists the staged object, on the three hosts that came back, as blocks that nothing names.

## Cause

By bug 64's account, the staged write is written back as damaged while its hosts are away, and the staged object that comes back isn't used to mend it. That bug's fix left this as it was, and only described it in the runbook.

## What was tried

Nothing.

## Tests

`a_staged_write_is_read_again_once_its_hosts_have_rejoined` is expected to fail.
