# Bug 42: a stranger's requests for /openapi.json keep the operator out of a node's API

Status: fixed.

## How it showed

480 connections pipelined `HEAD /openapi.json`, and half of the operator's commands timed out.

## Cause

The description was built afresh for each request, on the API's one thread, and needs no signature.

## Fix

It is built once, when the server starts.

## Cost

None. A flood of any request still takes CPU, as docs/security.md says.

## Tests

`the_description_costs_no_more_to_ask_for_than_a_file` failed without the fix.

## Attack

A review read the route, and found nothing. Nothing was run.
