# Bug 2050: a raw image that was cut short is imported as a smaller disk

Status: partly fixed.

Harm: data.

Known issue: A raw image with no partition table that was cut short, as by a pipe whose writer failed, is imported as a smaller disk. Check the writer's exit status.

## How it showed

A review of the clients noted it for pipes, and the manual admitted it. It holds for a file whose download was cut off too.

## Cause

A raw image has no mark at its end, and a pipe ends in the same way whether or not its writer failed.

## Fix

An image must be as long as its MBR or GPT says (`transfer/raw.rs`). That is checked for a pipe even with `--format raw`, which is how one cluster's export is fed to another's import. An image that was trimmed on purpose can be imported from a plain file with `--format raw`.

**What is left:** half of an image with no table is, byte for byte, a whole smaller one. File systems' superblocks would narrow that further, and weren't tried.

## Tests

`whole_images::a_raw_image_must_be_as_long_as_its_partition_table_says` failed before the fix. `a_raw_stream_with_no_partition_table_is_refused_if_its_writer_fails` is expected to fail.
