# Bug 1784: a log that wasn't read stopped the node and its guests

Status: fixed.

## How it showed

An outside test stopped the reader of a node's stderr, as a hung journald does. The node was marked down, and a guest's write had no answer for 75 s.

## Cause

Every thread wrote its own lines to stderr.

## Fix

Lines go to a queue of 4 MiB, and one thread writes them. What finds no room is dropped, and a line in its place gives the count. An exit, a halt, a panic and a restart in place wait up to 5 s for the queue to empty.

So a stalled log can lose lines, those of the access log too, and SIGKILL can lose the last few. Writing regular files directly was considered, but a hung drive would then do the same harm.

## Tests

`a_node_whose_log_is_not_read_serves_and_later_catches_up`, which failed before, and `what_finds_no_room_is_counted_in_its_place_and_last_words_always_fit`. The harness waits for a node's log thread to sleep before it reads the log. The script that first showed it no longer does.
