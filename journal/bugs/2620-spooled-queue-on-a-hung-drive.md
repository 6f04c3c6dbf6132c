# Bug 2620: spooled requests had no answer for as long as the drive of `--data` hung

Status: fixed.

## How it showed

An outside test of clients' records. A guest with `--outage fail` had 100 writes of 1 MiB spooled in a short outage, and then its node's `--data` hung for 60 s. 86 had no answer after 62 s, over NBD and over vhost-user. That broke S6.

## Cause

Reading a page back from the spool had no time limit. Writing one had, and so had the spool of long replies.

## Fix

The read is awaited until the page's requests are 25 s old, and for at least 3 s. Then the connection is closed, as it is for a damaged page. A relay sends its requests again, with their ages, and so does a QEMU with `reconnect-delay`.

Errors would be better, but a reply needs its request's cookie, and only the page has those. Keeping them in memory was only thought about: a spool may hold millions.

## Cost

In that case a running gateway hangs up, so S5 gives way to the limit of 30 s. A client that doesn't reconnect loses its connection, where it used to wait for the drive and then get errors.

## Tests

`spool::tests::a_page_on_a_hung_drive_is_awaited_only_until_its_requests_are_overdue` failed without the fix.
