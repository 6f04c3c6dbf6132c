# Bug 1817: a snapshot's export ignores `--outage wait`

Status: fixed.

## How it showed

An outside test of clients and connectors found it. A read failed after 25 s of an outage, over either protocol.

## Cause

A snapshot was always opened with the default.

## Fix

It is opened with its socket's setting. A repeated `attach` can turn waiting on. It can't turn it off, since the node that has the socket isn't told whether the default was asked for.

## Tests

`a_snapshots_export_waits_out_an_outage_if_it_was_asked_to` fails without the fix. The script that first showed the bug no longer does.
