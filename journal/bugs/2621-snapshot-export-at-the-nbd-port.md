# Bug 2621: a revoked token went on reading a snapshot at the NBD port

Status: fixed.

## How it showed

An outside test of VMs. A token attached a snapshot at a path where libvirt's hook had left its socket, and was told that socket's export. After the revocation the export still read the snapshot over TCP, even after a restart. That broke X1.

## Cause

A socket ends only with the one token that it is noted for, and not while a VM has it. But every caller is told its export, and any NBD port took that.

## Fix

A snapshot socket's export opens only at that socket, which its folder's permissions guard. So it doesn't matter who has been told it. That also ends such connections' way round their share.

## Cost

A program that used that export at a port must ask for a URL, as the refusal says. No manual offered that use.

## Tests

`tenants::a_snapshots_socket_gives_a_revoked_token_no_way_in` failed without the fix.
