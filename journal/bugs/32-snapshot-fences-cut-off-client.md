# Bug 32: a snapshot costs a cut-off bare-name guest its answered writes, and its disk

Status: fixed.

## How it showed

A `writeback` disk's gateway was cut off for 20 s, and no other client came. `snapshot create` through another node succeeded after 17 s. When the link was back the guest got errors for good, and some 200 answered writes were gone.

## Cause

The snapshot waited 17 s for a bare name's cached writes, and then went ahead without them. They then had to stay lost, so the gateway fenced its client.

## Fix

A bare name has no cached writes any more ([bug 29](29-migration-hides-lost-writes.md)). The snapshot has every answered write, and needn't wait. When the gateway is back it appends its unanswered writes after the snapshot, and carries on.

Opening the disk or reserving it still takes it from a bare name's gateway that answers nobody, since that can't be told from a dead one, whose disk must move within 5 s. No answered write is lost by that.

## Cost

As for bug 29.

## Tests

`a_snapshot_costs_a_bare_names_client_nothing_while_it_is_cut_off`, in the simulator, which fails without the fix. In the original case the snapshots now take 3 s, and the clients carry on with every write.

## Attack

A review tried the other unforced commands. A delete or rollback goes ahead under a silent gateway's client, which is [bug 115](115-delete-under-a-silent-gateway.md). Two commands together got a rollback past a healthy one:
[bug 116](116-command-skips-the-gateway.md).
