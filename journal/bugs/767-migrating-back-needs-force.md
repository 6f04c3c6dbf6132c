# Bug 767: migrating back to a node whose NBD QEMU was killed needs `--force`

Status: fixed.

## How it ended

[Each part now has a token of its own](../part-tokens.md), which works only at its node and is never given out again. So a migration back lets no old QEMU in, and `migrate --force` has gone.

`a_vm_migrates_back_to_a_node_whose_nbd_qemu_was_killed` was the expected failure.

The rest of this page is from before that.

## How it showed

The check of the promises found it, with QEMU 7.2 at a reservation's socket (R9). A guest migrated, the source's QEMU got SIGKILL, and the source was detached without `--force`. A plain `migrate` back was refused. After SIGTERM it wasn't.
A random walk also met the refusal once with a vhost-user disk, whose guest had made no request when its node was restarted. These are costs of [bug 512](512-qemu-away-for-a-detach.md)'s fix, which no known issue described.

## Cause

A client that leaves without NBD's disconnect request may be a QEMU that is about to reconnect, and a node that has restarted doesn't know how its last client left. So the `detach` is logged as forced.

## Why it isn't fixed

Nothing was built. Over TCP, a QEMU that was killed sends the same bytes as one that is between two tries. Letting the migration go ahead was bug 512, which is worse: the old QEMU could overwrite newer data, while here a command is refused, and says why.

At a reservation's socket the refusal is needless, since the node shuts the old process out. But such a part can also be opened by its export's name, so the node would have to keep track of how every client came, through restarts too.
A mistake in that would lose data, so the guard was left as it is.

## Cost

None.

## Tests

`a_vm_migrates_back_to_a_node_whose_nbd_qemu_was_killed` is expected to fail. `a_migration_needs_force_only_if_that_node_was_detached_without_seeing_its_client_leave` has the rule for restarts.
