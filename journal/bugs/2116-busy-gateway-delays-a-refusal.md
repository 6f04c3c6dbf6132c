# Bug 2116: a gateway with no room for a call leaves a second attach unanswered

Status: fixed.

## How it showed

A client of disk0 was at n0, and a second came through n1. It gave up after 6 s: "a second attach gave None". The seed has `long_calls` at 1 and the link from n0 to n1 cut. It loses 1% of messages, and holds 1% up for as much as 5 s.

## Cause

Seen in a debugger: the second client never got its URL. `find_last_rollback` found the writer three times, and asked it for 2 s each time, but no request reached the handler. The relays passed them on to a node that refused every `Disk` call as busy from about 77.0 s to 81.3 s, and most of them afterwards. During the attach it refused 233 and admitted 6. Four of n1's `Disk` calls to n0 were also lost.

Inferred: that node is n0, and its one place was held by a call admitted at 76.6 s, which waited for a message that was held up. That call wasn't identified. It came as disk5's VM connected after a migration.

The check excuses only a wait of less than 5 s, which is one such message.

## Fix

From format 11 on, the question is a kind of call of its own, with its own places. The check is as it was.

## Tests

`a_second_client_is_refused_at_once_while_commands_fill_the_disks_node` fails without the fix.
