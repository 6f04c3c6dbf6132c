# Bug 1832: `token revoke` says that there is no such token, and the token goes on working

Status: fixed.

## How it showed

An outside test of the API made a token at one node and at once revoked it at another. About 20 of 300 got 404. A node that was cut off always gave that answer.

## Cause

The node refused on its own view of the epoch, which may be old. So it did for a name that was taken.

## Fix

A revocation always goes to the voters. If they carry it out, nothing has been done to that name since the node's view, so only then is "no such token" true. A creation that the view would refuse first has the voters decide an epoch that changes nothing, and looks again. If the caller gave no `epoch`, a node that finds itself behind tries again by itself.

Each such refusal now costs an epoch, and exits 3 without the voters.

## Tests

`a_node_that_cannot_ask_the_voters_says_of_no_token_that_it_is_absent_or_there`. It fails with 0.2.0's binary. The outside test's script no longer shows the bug.
