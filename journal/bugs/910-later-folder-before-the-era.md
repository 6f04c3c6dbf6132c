# Bug 910: a later folder is taken for news until the era has begun, though disks are served

Status: open.

Known issue: after a restore by snapshots of volumes, disks are served while a voter is still off. If that voter then starts on a later folder, every host takes on the undone epoch, and writes that were saved since can be lost. Start no VM until every voter is up and `status` is `ok`.

## How it showed

[An attack on eras](../attack-on-eras.md) found it, in the simulator. Twelve hosts were backed up, and then three keepers of a disk were removed. All went back to the backup, and one voter stayed off. The disk took new writes.
The voter came back with its later folder. The three keepers stopped as removed, and the disk no longer gave those writes. That is one stray, where two are promised.

## Cause

An era needs all five voters, and a log's takeover only its keepers and three voters. Between the two, a later epoch of the old era looks like one that was decided just before a power cut, and must be taken.
The log's branch keeps its records from being overwritten, but the undone epoch removes its keepers, and `--rejoin` erases a removed node's logs. A restore by files is spared, since no log is taken over until the voters are confirmed.

## What was tried

Nothing was built. Logs could wait for the era, but then one absent voter would stop every disk after each power cut.

## Tests

`a_voters_later_folder_costs_nothing_though_it_turns_up_before_the_era_has_begun` is expected to fail.
