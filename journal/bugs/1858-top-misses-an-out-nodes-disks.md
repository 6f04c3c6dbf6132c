# Bug 1858: `top` said that a busy disk had no client, if its host was `out`

Status: fixed.

## How it showed

An outside test of operations killed a host's only drive for objects. Its node went out, and went on serving its VM.

## Cause

Nodes that were out were neither asked nor named.

## Fix

Every member is asked. So while a dead one is yet to be removed, `top` takes up to a second, and names it as silent.

## Tests

`a_disk_is_shown_although_its_gateway_is_out`, which failed before. The script that first showed it no longer does.
