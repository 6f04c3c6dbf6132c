# Bug 4382: a whole raw disk from a pipe is refused if its superblock states more than its size

Status: fixed.

## How it showed

An outside test of clients, by a model, sent such a volume through Proxmox's export and import. It was refused as truncated, with advice that can't be followed there. The manual's `disk export - | disk import -` was refused too.

## Cause

A stream's stated length was checked even with `--format raw` and a `--size` that matched. A whole disk can state more than it has, as the first member of a stripe does.

## Fix

Those two flags together skip the check, as `--format raw` does for a file. Either alone doesn't.

## Cost

A file that is cut short, and is piped in with both flags and its own short size, is imported. It already was by its path.

## Tests

`a_raw_image_must_be_as_long_as_its_partition_table_says` and `a_raw_image_must_be_as_long_as_its_superblock_says` asked for that refusal, and now ask for the same bytes. They still ask for it with `--size` alone.

The tests were seen to fail without the fix.
