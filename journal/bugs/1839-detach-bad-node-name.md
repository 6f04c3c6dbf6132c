# Bug 1839: a detach with a badly spelt node hangs for 25 s, and a tenant can stop a node's API with it

Status: fixed.

## How it showed

An outside test of the API ran `disk detach vm --node n1:341`, which exited 3 after 25 s on a healthy cluster. 300 of them from a tenant took all of a node's calls, and the operator waited 22 s.

## Cause

A detach's node wasn't checked. The disk's writer doesn't answer a malformed command, so the node tried until its deadline. All tokens shared one queue.

## Fix

One function checks the form of every command on a reservation, a snapshot's too, before anything is sent. A tenant gets [a share of the calls](1846-one-tenant-takes-all.md), which each call holds until it ends, even if its caller has left.

## Tests

`a_misspelt_node_or_a_control_character_in_a_path_is_refused_at_once`. `a_tenant_gets_a_share_of_the_calls_even_if_it_hangs_up_on_them`. Neither was run without the fix. The outside test's script no longer shows the bug.
