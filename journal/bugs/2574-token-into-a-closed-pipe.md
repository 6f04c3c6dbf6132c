# Bug 2574: `token create` and `disk attach` exit 0 into a closed pipe

Status: fixed.

## How it showed

An outside test of the fix for [bug 2450](2450-exit-1-after-a-change.md). The token was lost, and nothing said to revoke it.

## Cause

Printing takes a closed pipe for a reader that has seen enough, such as `head`.

## Fix

A token or an export is printed with `Output::deliver`, for which that is an error. The command then exits 3.

## Tests

`a_token_or_export_that_is_printed_into_a_closed_pipe_leaves_its_command_unfinished` fails without the fix.
