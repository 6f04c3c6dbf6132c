# Bug 1834: after a disk is handed over, the first customer reads and writes the second's data

Status: fixed.

## How it showed

An outside test of the API asked for a URL with a tenant's token, and kept it unused. The token was revoked, and the disk detached and renamed into another prefix. The URL then opened the new customer's data.

## Cause

Nothing tied a URL or a transfer to the token that had asked for it.

## Fix

Each has a `Grantee`. It is checked against the epoch's tokens, and the disk's present name, before and after each opening. Open connections are closed when the node has the revocation's epoch, or within a second or so of a rename. [The choices](../what-a-token-holds.md) have a page.

Opening costs a token with a prefix two more questions to the catalog. Asking one node for another's URL needs a call of format 11. Until `cluster upgrade`, a token with a prefix is refused that, and told to ask the node itself. [Bug 2022](2022-url-from-before-the-upgrade.md) has what becomes of other tokens' URLs.

## Tests

`urls_and_transfers_end_with_their_token` and `urls_and_transfers_end_when_the_disk_leaves_the_prefix`. Both fail with 0.2.0's binary. The outside test's script no longer shows the bug.
