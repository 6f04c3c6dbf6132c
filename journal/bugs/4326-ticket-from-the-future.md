# Bug 4326: a vm-host gets another host's disk after its migration has been cancelled

Status: fixed.

## How it showed

An outside test of tokens, by a model, repeated `migrate` with a ticket whose count was one too high. The manager's forced detach succeeded, and a moment later the host had a new part, whose first write fenced the running VM.

## Cause

The API looks whether a migration is agreed, and relies on any later detach to supersede the ticket. It checked tickets only of tokens with a prefix, and only after that look. A mapper's `unmap` relies on its ticket in the same way.

## Fix

`http-api/server/tickets.rs` checks every caller's ticket against a new one, before anything else is looked at. The look at the agreement takes the value that this gives.

It is in the API, and not in the node, because the look that must follow it is there.

It costs each command of a caller with no prefix one more ticket: two look-ups in the catalog, and one call to the disk's writer. That wasn't timed. Such a caller that sends a delete or rename again with the same ticket, after it has worked, now gets `superseded` where it got 200. The manual has always asked for a new ticket.

## Tests

`every_command_is_refused_with_a_ticket_from_before_a_rename_from_the_future_or_for_another_disk`, on real nodes, sends 23 commands with seven bad tickets, as the secret and as each role with and without a prefix. No count may rise. Three older tests count a command's calls, and now count the check too.
