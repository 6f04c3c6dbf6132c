# Bug 3201: a refusal's advice imported the compressed file as the disk

Status: fixed.

## How it showed

An outside check did whatever each refusal of an import advised. For a raw disk that began like a zip archive, or ended with a VHD's footer, in a `.gz`, `.zst` or `.tgz`, the advice was `--format raw`. That exited 0, and made a disk of the compressed bytes: 0.3 or 1 MiB in place of 4.

## Cause

`--format` names every layer, and `raw` alone means none. Only two of the refusals added the layers that had already been taken off.

## Fix

All of them add those, as in `--format raw.gzip`.

## Tests

`whole_images::advice_to_take_a_disk_as_raw_keeps_the_layers_around_it` has each such refusal, and follows it. It fails without the fix.
