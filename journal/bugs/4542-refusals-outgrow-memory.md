# Bug 4542: a refusal repeats a malformed body 14 times over, and unread ones take a node beyond its memory bound

Status: open.

Harm: stop.

Known issue: **Memory.** The API's refusal of a large malformed body is up to 14 times its size, so a token that sends hundreds and reads no replies takes a node beyond its memory bound. They also flood the access log. Revoke a token that does. No test repeats it.

## How it showed

In an outside test of tokens and bounds, by a model, in 5 runs of 5. A body of 260 KB got a reply of 3.6 MB, and a line of 1.9 MB in the log. After 213 such calls a node with a bound of 576 MiB had 854 (X8, L1).

## Cause

Only read. `http-api/src/server/strict.rs` keeps the parser's whole message, which quotes the input with escapes. The reply has it twice, with no limit on the time to send it, and `guard.rs` logs it whole. Three such lines fill the log's 4 MiB, so where that is read slowly a customer could have the lines of its own changes dropped.

## Fix to try

No fix has been tried. Cut that message short, and close a connection that doesn't take its reply.
