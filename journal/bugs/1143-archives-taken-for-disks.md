# Bug 1143: import misread three kinds of tar archive, and took lzma and web pages for disks

Status: fixed.

## How it showed

Each of these exited 0 with the wrong bytes: `tar --label`, `tar --format=v7`, a sparse file in pax format 0.0, `xz --format=lzma`, and a download's HTML error page.

## Cause

The first two have no signature in their first header. Sparse pax files were known by a name that only the later formats give them. The last two weren't in the table.

## Fix

A tar header is known by its checksum too, and a sparse pax file by its keys. The oldest format is now unpacked, and the others are refused. The table has lzma, HTML and Android's sparse images. A format with no signature, such as brotli, still passes for raw.

## Tests

Cases of `images_are_converted_and_unpacked_from_files_and_pipes` and `an_image_that_cannot_be_read_whole_is_refused_by_name_and_leaves_no_disk`.
