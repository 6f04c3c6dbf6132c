# Bug 2489: whoever had one URL could take all of a node's connections for URLs

Status: fixed.

## How it showed

[A comparison of the documents](../documents-and-promises.md), against X8. [Bug 1846](1846-one-tenant-takes-all.md)'s fix shared connections out among tenants, but a URL that the operator had made could take them all. No other tool could then open a disk there. VMs were not affected.

## Fix

Such a URL is a tenant by itself, and gets half of what is left: 1,536 connections on an idle node.

## Tests

`tokens::one_url_cannot_take_every_connection` failed without the fix.
