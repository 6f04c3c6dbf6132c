# Bug 4326: a vm-host gets another host's disk after its migration has been cancelled

Status: fixed.

## How it showed

An outside test of tokens, by a model, repeated `migrate` with a ticket whose count was one too high. The manager's forced detach succeeded, and a moment later the host had a new part, whose first write fenced the running VM.

## Cause

The API looks whether a migration is agreed, and relies on any later detach to supersede the ticket. It checked tickets only of tokens with a prefix, and only after that look. A mapper's `unmap` relies on its ticket in the same way.

## Fix

`http-api/server/tickets.rs` checks every caller's ticket against a new one, before anything else is looked at. The look at the agreement takes the value that this gives.

It is in the API, and not in the node, because the look that must follow it is there.

It costs each command of a caller with no prefix one more ticket: two look-ups in the catalog, and one call to the disk's writer. That wasn't timed. Such a caller that sends a delete or rename again with the same ticket, after it has worked, now gets `no_such_disk` where it got 200. The manual has always asked for a new ticket.

At first a caller with no prefix was told `superseded` if the name was no longer its ticket's disk's. An outside test of this fix, by a model, showed what follows: `kelpie` took a new ticket, and its late delete destroyed the next disk of that name. Everybody now gets `no_such_disk`. The client also stops if a later ticket is for another disk than its first, which a rename could bring about in 0.4.0 too.

## Tests

`every_command_is_refused_with_a_ticket_from_before_a_rename_from_the_future_or_for_another_disk`, on real nodes, sends 23 commands with seven bad tickets, as the secret and as each role with and without a prefix. No count may rise. Three older tests count a command's calls, and now count the check too, and one that sends made-up tickets now allows `wrong_ticket`. `a_late_delete_is_not_told_to_try_again_once_its_name_is_another_disks` holds the answer to a late ticket.

The first test on real nodes was seen to fail against the program of 0.4.0.
