# Bug 2021: changing a leaked secret doesn't end the URLs and tokens that were made with it

Status: partly fixed.

Harm: security.

Known issue: Changing the secret keeps the tokens and URLs that were made with it, and those tokens still trust whoever has the old one. After a leak, replace every token, and run `kelpie cluster restart`, which ends every URL.

## How it showed

The manual said so, and a review of the stated limits listed it.

## Cause

A node can't tell a routine change from one after a leak. A routine one must give no guest an error, and must keep tokens, which go on trusting the old authority.

## Fix

A retired secret's transfers and unfinished requests now end, and revoking a token ends [its URLs](1834-old-customer-keeps-url.md). URLs that were asked for with the secret itself stay. `change-secret` says so, and names the two steps for a leak.

Ending them at every change wasn't built. A tool's connection by such a URL is a thief's exactly, and the audit requires that it is neither cut nor refused when it comes back.

## Tests

`a_change_names_what_outlasts_it_and_those_steps_end_all_of_that` takes those steps, restarting the node itself. `an_unused_url_ends_with_the_secret_that_asked_for_it` is expected to fail.
