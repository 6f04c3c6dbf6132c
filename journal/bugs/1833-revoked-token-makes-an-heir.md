# Bug 1833: a revoked administrator's token can still make a new one

Status: fixed.

## How it showed

An outside test of the API sent the head of `POST /v1/tokens`, revoked its token, and sent the body 7 s later. It got a new administrator's token.

## Cause

The token was checked once, before the body was read.

## Fix

A request carries its `Caller`, which is checked again after the body, and when the node's thread begins the call. An order that is already with the voters may still follow the revocation. So the caller is checked once more when the node has the new token's epoch, and if it has ended, the answer is 504 and nobody learns the new secret. That leaves a name in `token list` that opens nothing.

## Tests

`a_request_whose_body_comes_after_the_revocation_does_nothing`. It fails with 0.2.0's binary. The outside test's script no longer shows the bug. No test holds an order at the voters.
