# Bug 2021: changing a leaked secret doesn't end the URLs and tokens that were made with it

Status: fixed.

## How it showed

The manual said so, and a review of the stated limits listed it.

## Cause

A node can't tell a routine change from one after a leak. A routine one must give no guest an error, and must keep tokens, which go on trusting the old authority.

## Fix

`change-secret` must be told `--routine` or `--leaked`. The second is one epoch, which retires the secret, empties the tokens and drops every endorsement. It needs format 12, and before that names the old steps by hand.

A URL notes the number of the secret that asked for it, and lasts as long as that secret's endorsement. So the epoch needed no new field, and a URL that is in use through 90 routine changes ends as [a token does](1847-tokens-end-at-sixth-secret.md).
The number comes from the keys that let the caller in, and travels with the call to another node. Had the serving node taken it from its own epoch, a thief's request through a node that is a moment behind would have got a URL of the new secret.

These were weighed, and not built:

| Choice | Why not |
|---|---|
| End everything at every change | A routine change would stop every panel, hook and tool, and the audit requires that a tool's connection is neither cut nor refused |
| End only unused URLs | A thief opens one first |
| Keep the bare command as the routine one | The operator who has had a leak would be unsafe by default |

Reservations stay, since VMs run on them. The command says so.

## Tests

`a_change_after_a_leak_ends_every_token_and_url_and_no_vm` replaces both the expected failure and the test of the steps by hand. It has an unused URL, an open one and one from another node, a token, a saved certificate and a running VM.
