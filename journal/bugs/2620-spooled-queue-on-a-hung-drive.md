# Bug 2620: spooled requests had no answer for as long as the drive of `--data` hung

Status: partly fixed.

Harm: stop.

Known issue: If `--data` hangs while a client's requests are spooled there, they can have no answer for 50 s, and its connection is then closed. A vhost-user guest's 25 s then begin again.

## How it showed

An outside test of clients' records. A guest with `--outage fail` had 100 writes of 1 MiB spooled in a short outage, and then its node's `--data` hung for 60 s. 86 had no answer after 62 s, over NBD and over vhost-user. That broke S6.

## Cause

Reading a page back from the spool had no time limit. Writing one had, and so had the spool of long replies.

## Fix

The read is awaited for 25 s. Then the connection is closed, as it is for a damaged page. A relay sends its requests again, and so does a QEMU with `reconnect-delay`.

Errors would be better, but a reply needs its request's cookie, and only the page has those. Keeping them in memory was only thought about: a spool may hold millions.

The first fix went by the page's age, with at least 3 s. An outside test of it had a disk with a rate limit, whose requests rightly wait for longer, and a hang of 6 s closed its connection. The spool doesn't know how much of that age counts.

## What is left

Requests that were already old wait for over 30 s. And a relay takes the hang-up for a restart of its node: with the network away too, an outside test saw NBD closed after 49.5 s, and vhost-user's writes fail after 75.5 s. Under the first fix those were 27.4 and 53.5 s. We kept the second, since the first ended sound connections.

A node that [goes on without its log device](../log-device.md) spools only when its guests are stuck for some other reason. What was spooled before the device hung is still out of reach, and nothing further was tried.

## Cost

In that case a running gateway hangs up, so S5 gives way to the limit of 30 s. A client that doesn't reconnect loses its connection, where it used to wait for the drive and then get errors.

## Tests

`spool::tests::a_page_on_a_hung_drive_is_awaited_for_as_long_as_a_request_may_wait` failed without the first fix, in an earlier form, and has the old page and the short hang. `an_old_page_on_a_hung_drive_is_given_up_within_30_s_of_its_arrival` is expected to fail.
