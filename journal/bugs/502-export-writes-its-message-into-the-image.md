# Bug 502: an export to `/dev/fd/1` has its closing message in the image

Status: fixed.

## How it showed

A tester of the operator's tools found it. `kelpie disk export a /dev/fd/1 > file` exited 0, and the file began with `Exported a to ...` in place of the boot sector. A pipe got the line at its end.

## Cause

Only two spellings were known to be standard output.

## Fix

Any link or device that leads to the same file as standard output is taken for it.

## Cost

None.

## Tests

`an_export_to_standard_output_is_only_the_image_by_any_name` failed without the fix.

## Attack

A tester exported to ten names of standard output, links among them, into a file and a pipe, with and without `--json`. Each gave exactly the image. One oddity is harmless: an export to a link, with standard output
appended to the file that it leads to, is appended too.
