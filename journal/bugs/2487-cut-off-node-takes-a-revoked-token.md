# Bug 2487: a node that is cut off goes on taking a revoked token

Status: partly fixed.

Harm: security.

Known issue: If a node is cut off when you revoke a token, that token's open transfers and NBD connections stay open there until the node hears of it, and the token can still read that node's disk counters. Before `cluster upgrade`, such a node also accepts new calls with it. After a revocation, stop any node that `status` shows as down.

## How it showed

[A comparison of the documents](../documents-and-promises.md). `token revoke` says that it ends a token for good.

## Cause

Each node checks tokens against its own epoch. One that is cut off hasn't the epoch that revokes it.

## Fix

Take two runs in which a node hears nothing from the voters. In one they are down, and the token is good. In the other they have revoked it. The node must answer alike, so it now refuses: each call of a token, and each opening of its URL, first asks the voters (`membership/freshness.rs`).
That had been turned down because hooks and the dashboard would stop with the voters. But the package's hook uses the secret, and so does a dashboard's key that the secret asked for.

| Choice | Verdict |
|---|---|
| A round's probe, which exists | Not built. It waits for drives, and needs all five voters after a power cut. Nor does it show accepted proposals |
| A majority that have the node's epoch | The model breaks it: a revocation is decided once three have accepted it, and they may not know yet |
| The same, leaving out voters that have accepted a revocation or new voters | Built. Leaving out any that has accepted anything would stop tokens whenever agreement waits |
| A lease, or a revocation that waits for every node | Not built. One rests on clocks, and one dead host holds the other up |

A node runs one check at a time for all its waiting calls, 4 ms apart at least, so a tenant can't make it send the voters more than 250 a second. On six local nodes, on three cores of a busy machine, the median of 200 calls of `GET /v1/node` was 2.6 ms with a check and 1.5 without, at 20 ms apart. Back to back it was 4.9 and 0.2. That is one run, and no large cluster has been measured.
A tenant's wait takes one of its share of the calls.

## What is left

A connection that is open isn't checked again. Its node learns of the revocation from any peer that knows, so this takes a node whose keepers are cut off with it, or reads of a snapshot that it can serve on its side.
Closing connections when the voters fall silent would fail every tool and mirror in such an outage, and make I/O depend on the voters.

Nor is `GET /v1/node/disk-metrics` checked. At first it was, and `a_hung_disk_is_first_in_top_and_only_a_token_sees_its_name_in_metrics` failed: monitoring went blind in the very outage that it should report.

## Tests

`a_revocation_holds_at_a_node_that_is_cut_off` is now a plain test, and asks what the API asks. `a_revocation_holds_at_once_at_every_node_while_they_are_kept_busy_with_checks` races 28 callers with a revocation.
`a_vm_needs_no_voters_while_a_tokens_url_does` and, on real nodes, `a_node_that_hears_no_voters_takes_the_secret_and_no_token` hold the limits. The model is `revocations.rs`, which needs each of its four rules.
`a_revocation_ends_a_connection_at_a_node_that_hears_no_voters` is expected to fail.
