# Bug 2021: changing a leaked secret doesn't end the URLs and tokens that were made with it

Status: partly fixed.

Harm: security.

Known issue: Changing the secret keeps the tokens and URLs that were made with it, and those tokens still trust whoever has the old one. After a leak, replace every token, and run `kelpie cluster restart`, which ends every URL.

## How it showed

The manual said so, and a review of the stated limits listed it.

## Cause

A node can't tell a routine change from one after a leak. A routine one must give no guest an error, and must keep tokens, which go on trusting the old authority.

## Fix

A retired secret's transfers and unfinished requests now end, and revoking a token ends [its URLs](1834-old-customer-keeps-url.md). URLs that were asked for with the secret itself stay. Ending them too needs a way to say that the secret has leaked, which hasn't been built.

## Tests

`an_unused_url_ends_with_the_secret_that_asked_for_it` is expected to fail.
