# Bug 2664: a vhost-user discard of many ranges has no answer for 50 s

Status: partly fixed.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** If a vhost-user guest was booted under 0.2.0, and each write takes a second, a discard of many ranges can wait over 30 s. Reboot the guest.

## How it showed

An outside test of recorded requests made each sync take 1.1 s, and sent one discard of 32 ranges, as the device allowed. It succeeded after 50 s, against S6's 30. The same ranges as 32 requests took 2.2 s.

## Cause

A relay sends a request's ranges one after another, and each has 25 s of its own.

## Fix

The device announces one range for a request, so a guest sends them as separate requests, which go together. One time limit for them all would have turned a slow success into an error.

## Cost

A discard of scattered ranges takes more of the guest's ring. Requests of 32 are still served as before, since a guest that booted under 0.2.0 goes on sending them until it reboots.

## Tests

`config::tests::a_guest_is_told_to_zero_one_range_in_each_request` reads the announcement. It wasn't seen to fail, and no real guest's discards were timed.

`a_discard_of_as_many_ranges_as_0_2_0_allowed_is_answered_in_time_by_a_slow_disk` is expected to fail. A relay has one piece of a request under way at a time, and its claims and resending rest on that, so sending the ranges together wasn't tried.
