# Bug 4330: any local user can use a URL at a node that serves NBD only on loopback

Status: fixed.

## How it showed

In an outside test of tokens, by a model, `nobody` connected to 127.0.0.1 from the address of the host's network card, and then bound the socket to that card. It read a snapshot in most tries.

## Cause

A socket that is bound to a device is hidden from the kernel's look-up. The node then took the client for another host's, unless its address was a loopback one or the server's.

## Fix

A client that isn't found is local if either end is a loopback address, or if the kernel's route to it is a local one. The routing table is asked, as `ip route get` does, because a list of interfaces leaves out ranges that are routed locally. If it can't be asked, the client is refused.

It costs one netlink call for each URL that another host opens over plain TCP. A client that is forwarded to a loopback address from elsewhere, with its own address kept, is now refused.

## Tests

`a_hidden_client_is_another_hosts_only_if_neither_end_shows_that_it_is_this_ones` tries each of the host's addresses.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
