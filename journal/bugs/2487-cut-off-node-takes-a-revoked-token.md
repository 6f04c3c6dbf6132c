# Bug 2487: a node that is cut off goes on taking a revoked token

Status: partly fixed.

Harm: security.

Known issue: A node that is cut off when you revoke a token still shows it that node's disk counters, and takes up to 40 s to close its open transfers and NBD connections. If that matters, stop any node that `status` shows as down.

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

**Open connections** were at first left alone, since closing them fails tools in an outage of the voters. Now a node asks every 5 s while a token has a connection there, and closes them all after 25 s with no answer (`node/access/grants.rs`). So a shorter outage costs a tool nothing, and a longer one costs a tool on a token its connection. VMs' connections and the secret's aren't among them. The check is also made [in format 11](4334-node-that-missed-the-upgrade-takes-a-revoked-token.md).

## What is left, and why it must be

Both follow from the two runs above, which the node can't tell apart.

- **Those seconds.** To serve nothing after `token revoke` has returned, either each request must wait for the voters, or the revocation must wait for every node or for a lease. The first fails a tool at each hiccup. The second rests on clocks, or lets one dead host block a revocation.
- **`GET /v1/node/disk-metrics`.** It must answer a good token while the voters are down, so it must answer a revoked one. Checking it was tried, and `a_hung_disk_is_first_in_top_and_only_a_token_sees_its_name_in_metrics` failed: monitoring went blind in the very outage that it should report.

## Tests

`a_revocation_holds_at_a_node_that_is_cut_off` is now a plain test, and asks what the API asks. `a_revocation_holds_at_once_at_every_node_while_they_are_kept_busy_with_checks` races 28 callers with a revocation.
`a_vm_needs_no_voters_while_a_tokens_url_does` and, on real nodes, `a_node_that_hears_no_voters_takes_the_secret_and_no_token` hold the limits. The model is `revocations.rs`, which needs each of its four rules.
`a_revocation_ends_a_connection_at_a_node_that_hears_no_voters` is now a plain test, and `silent_voters_end_no_connection_of_a_vm_or_of_the_secret_and_a_tokens_only_after_a_while` holds its cost. `a_node_that_hears_no_voters_shows_its_disks_counters_to_no_token` is expected to fail.
