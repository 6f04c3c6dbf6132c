# Bug 2620: spooled requests had no answer for as long as the drive of `--data` hung

Status: partly fixed.

Harm: stop.

Known issue: **Hosts and drives.** If the data directory's drive hangs while a vhost-user guest's requests are spooled there, its relay is disconnected and their 25 s begin again. If the outage goes on, they fail after about 55 s. No test repeats it.

## How it showed

An outside test of clients' records. A guest with `--outage fail` had 100 writes of 1 MiB spooled in a short outage, and then its node's `--data` hung for 60 s. 86 had no answer after 62 s, over NBD and over vhost-user. That broke S6.

## Cause

Reading a page back from the spool had no time limit. Writing one had, and so had the spool of long replies.

## Fix

The read is awaited until the page has waited 25 s, by the clock that times its requests, and for at least 3 s. That clock leaves out time behind a rate limit. Then the connection is closed, as it is for a damaged page. A relay sends its requests again, and so does a QEMU with `reconnect-delay`.

Errors would be better, but a reply needs its request's cookie, and only the page has those. Keeping them in memory was only thought about: a spool may hold millions.

The first fix went by the page's age, with at least 3 s. An outside test of it had a disk with a rate limit, whose requests rightly wait for longer, and a hang of 6 s closed its connection. The spool didn't know how much of that age counts.
The second gave every read 25 s, so requests that were already old waited for 50. The third asks the connection's clock, and keeps those 25 s as a limit, since a clock that has stopped starts again only while some request runs.

## What is left

A relay takes the hang-up for a restart of its node, and its requests' time begins again. With the network away too, an outside test of the first fix saw NBD closed after 27.4 s, and vhost-user's writes fail after 53.5 s. Under the second those were 49.5 and 75.5 s. The third wasn't run in that way, and by its rule should be like the first.
The relay would have to tell the node each request's age, which its link has no field for. That wasn't tried.

A node that [goes on without its log device](../log-device.md) spools only when its guests are stuck for some other reason. What was spooled before the device hung is still out of reach, and nothing further was tried.

## Cost

In that case a running gateway hangs up, so S5 gives way to the limit of 30 s. A client that doesn't reconnect loses its connection, where it used to wait for the drive and then get errors.

## Tests

In `spool::tests`, `an_old_page_on_a_hung_drive_is_given_up_within_30_s_of_its_arrival` was an expected failure until the third fix. `a_page_on_a_hung_drive_is_awaited_for_as_long_as_a_request_may_wait` has short hangs too, and `a_pages_time_behind_a_rate_limit_is_not_held_against_a_hung_drive` has what the first fix broke.
