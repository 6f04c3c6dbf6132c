# Bug 910: a later folder is taken for news until the era has begun, though disks are served

Status: fixed.

## How it showed

[An attack on eras](../attack-on-eras.md) found it, in the simulator. Twelve hosts were backed up, and then three keepers of a disk were removed. All went back to the backup, and one voter stayed off. The disk took new writes.
The voter came back with its later folder. The three keepers stopped as removed, and the disk no longer gave those writes. That is one stray, where two are promised.

## Cause

An era needs all five voters, and a log's takeover only its keepers and three voters. Between the two, a later epoch of the old era looks like one that was decided just before a power cut, and must be taken.
The log's branch keeps its records from being overwritten, but the undone epoch removes its keepers, and `--rejoin` erases a removed node's logs. A restore by files is spared, since no log is taken over until the voters are confirmed.

## Fix

A node that can't prove its memory takes on an epoch that gives something up only on the evidence that an era needs. The stray is then outnumbered and counts as silent, and the disk goes on.
No word at the stray is taken while a host that it has removed is running. [The journal](../eras.md#one-rule-for-every-epoch) has the options, and [bug 1000](1000-a-removal-that-few-remember-needs-an-operator.md) is the price.

## Tests

`a_voters_later_folder_costs_nothing_though_it_turns_up_before_the_era_has_begun` passes with its schedule unchanged.
`no_word_at_a_later_folder_removes_hosts_that_are_running` has two strays, and `a_later_folder_removes_no_hosts_that_are_late_after_another_power_cut` hides the three hosts.
