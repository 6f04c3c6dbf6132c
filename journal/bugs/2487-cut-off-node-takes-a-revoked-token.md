# Bug 2487: a node that is cut off goes on taking a revoked token

Status: open.

Harm: security.

Known issue: A node that is cut off from the others takes a revoked token until it hears from them again. After a revocation, stop any node that `status` shows as down.

## How it showed

[A comparison of the documents](../documents-and-promises.md). `token revoke` says that it ends a token for good.

## Cause

Each node checks tokens against its own epoch. One that is cut off hasn't the epoch that revokes it.

## Why it can't be fixed

Take two runs in which a node hears nothing from the voters. In one they are down, and the token is good. In the other they have revoked it. The node has had the same messages in both, so it must answer alike. That leaves three choices, and each breaks something:

| Choice | Breaks |
|---|---|
| It takes the token, as now | this |
| It refuses tokens without the voters' word | Every token stops with the voters. libvirt's hook then starts no VM, although disks need no voters, and the dashboard goes when it is needed most |
| A revocation waits for every node | One dead host holds up every revocation, and the cut-off node still takes the token meanwhile |

A lease is the second choice after a delay, and the first until then. It would also rest on clocks. None of these was built.

## Tests

`tokens::a_revocation_holds_at_a_node_that_is_cut_off` is expected to fail.
