# Bug 2573: nodes that advertise names keep their hosts when they move to one machine

Status: fixed.

## How it showed

An outside test of the fix for [bug 2081](2081-hostname-moves-a-member.md) moved three nodes with no `host` to one machine, and DNS followed them. Health was `ok`, and 3 of 40 objects had every copy there.

## Cause

An unchanged advertised name was taken for an unchanged IP address.

## Fix

Only a node that advertises an IP address keeps its host. The cost is that bug 2081 is back for those that advertise names, where it stops writes but loses nothing.

## Tests

`members_whose_names_follow_them_to_one_machine_count_as_one_host` fails without the fix. The script that first showed the bug no longer does.
