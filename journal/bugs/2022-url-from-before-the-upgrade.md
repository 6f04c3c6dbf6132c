# Bug 2022: a URL from before `cluster upgrade` outlives its token

Status: fixed.

## How it showed

An outside test of the fixes ran 0.3.0 in format 10. A token with no prefix asked n1 for a URL at n2, which still wrote after the token's revocation.

## Cause

Format 10's call doesn't name the token, and [the fix](1834-old-customer-keeps-url.md) took such a URL for one of the secret's.

## Fix

It is taken for that of every manager's and administrator's token that its node knows of, and ends when any of them does. That covers a 0.2.0 node's requests too. So until `cluster upgrade`, a revocation may end others' URLs, and their tools must ask again.

A URL that a 0.2.0 node asked for doesn't end when its disk leaves the prefix, and one that it serves ends as in that release.

## Tests

`in_format_10_a_url_from_another_node_ends_with_its_token_too`. It wasn't run without the fix. The outside test's script no longer shows the bug.
