# Bug 2641: an arrival tells a customer where another's disk is reserved

Status: fixed.

## How it showed

An outside test of VMs posted another customer's disk to `/v1/node/arrivals`, with a token that has a prefix. The refusal named its node, and differed from that for a missing disk.

## Cause

The names were looked up, as hints of the source, before any test of the prefix.

## Fix

A name outside the prefix is no hint.

## Tests

`an_arrival_tells_a_token_nothing_of_a_disk_outside_its_prefix` fails without the fix. The script that first showed the bug no longer does.
