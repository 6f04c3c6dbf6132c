# Bug 1806: the hook kills a VM that has no Kelpie disk when libvirtd restarts

Status: fixed.

## How it showed

An outside test of clients and connectors found it. The domain's metadata had an undeclared prefix. It was shut off at libvirtd's restart, and couldn't be started.

## Cause

The hook parsed all of the XML for every call, and libvirt kills a domain whose `reconnect` fails.

## Fix

It parses nothing for a call that it has no work in, or for XML that names no Kelpie socket, except at `release`, whose failure libvirt ignores. It never parses metadata. The script also does nothing once the package has been removed.

## Tests

`metadata_that_is_not_well_formed_fails_no_call` fails without the fix. The script that first showed the bug no longer does.
