# Bug 4327: a customer takes another's socket path as that VM stops

Status: fixed.

## How it showed

An outside test of tokens, by a model, kept asking for `bank-web/vda.sock` with the prefix `shop-`, and had it within a few stops of that VM.

## Cause

The test of a path's name was skipped for any path that was being listened at, on the reasoning that only its own disk could get it. But the node then asks that disk's log, and frees the path if it has been detached.

## Fix

It is skipped only if the socket serves the very disk that asks. Nothing else that can change enters the test, so it needn't be made again after the claim.

## Tests

`a_customer_does_not_get_anothers_path_by_asking_before_its_node_has_heard_of_the_detach`, in the simulator, needs no race.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
