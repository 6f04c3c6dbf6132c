# Bug 511: a later `migrate` lets in a QEMU that `detach --force` cut off

Status: fixed.

## How it showed

A tester of the clients found it. A disk was migrating from n0 to n1 when n0 died, and its QEMU was left with a write to repeat. The operator ran `detach --node n0 --force`, and ran the VM at n1. n0 came back, and refused the old QEMU.
Later the operator ran `migrate --to n0`. The old QEMU's next try was let in, and its write landed on saved data. It showed over TCP and over the reservation's socket, and broke R5 and P2.

## Cause

A part's id keeps its old *connections* dead. But a new connection shows only the export's name, which is the same for every part.

## Fix

The reservation remembers the nodes that were detached by force, and `migrate` to one is refused. The refusal says to make sure that the old QEMU there has been stopped, and to add `--force`, which is new. That clears the mark.

Nothing less will do over TCP. `migrate` must give the same export, so the old QEMU and the new one send the same bytes from the same host. Nor can the refusal be kept for parts that have written: a destination's first write may be the one that is waiting.
The refusal covers sockets too.

A `detach` without `--force` is [bug 512](512-qemu-away-for-a-detach.md). An attack on this fix got round it with another name for the same host, which is [bug 570](570-forced-out-host-renamed.md).

## Cost

- Availability: after `detach --force`, migrating the same reservation back to that node needs `migrate --force`. Right data comes before service without an operator.
- Format and protocol: a reservation has `forced_out`, a migration has `force`, and there is a new refusal, `ForcedOut`.

## Tests

`a_node_that_was_detached_by_force_serves_the_export_again_only_on_the_operators_word` fails without the fix. It checks the refusal, the advice, and every byte after following it.
`both_nodes_serve_the_export_until_one_is_detached` migrates to such a node, and now checks the refusal and adds `--force`.

The audit's scheduler already switched a node's earlier QEMUs off before migrating back, and now says so with `--force`. The swarm's VMs never reconnect once detached, so it always does.

## Attack

A tester reran the case on real processes, over TCP and the socket, with a client of their own. The mark outlasted some 90 MiB of writes, a kill of every node, an emptied folder at n0, an unforced `detach`, and a migration to a third node.
Every `migrate` to n0 without `--force` was refused, and the old client stayed out. A host that returns under another name was already known to get round it, and wasn't tried.

The changed tests were only read. The cluster's test is stricter. The audit adds `--force` only after a forced detach, and still counts any other refusal in a calm cluster against Kelpie.
The swarm is a little less strict: it always forces, so no seed would notice a plain `migrate` that is wrongly refused.
