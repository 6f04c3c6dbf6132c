# Bug 1147: a token with a prefix reached any disk by editing its ticket

Status: fixed.

## How it showed

On real nodes, before tokens were released. A disk manager that was confined to `shop-` took a ticket for `shop-a`, and put another disk's id in it. Commands sent to `shop-a` then resized that disk, and gave out its export. Ids are easily guessed.

## Cause

The prefix was checked against the name in the path, and a command goes to the ticket's disk. A ticket's checksum covers only the name. It was meant to catch slips, at a time when every caller had the secret.

## Fix

For such a token, the node looks the name up again, and refuses a ticket that has another disk's id. Signing tickets would save that look-up, and was only thought about.

## Tests

`a_prefix_holds_against_a_ticket_that_is_edited_to_name_another_disk`.
