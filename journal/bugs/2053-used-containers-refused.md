# Bug 2053: whole images that have been in use are refused as ambiguous

Status: fixed.

## How it showed

An outside test of the import's fixes compared them with 0.2.0. A qcow2 image after trims, bitmaps or a revert, a new fixed VHDX, and a manifest written by `sha256sum` were all refused.

## Cause

The fixes of bugs [1782](1782-export-imported-as-another-disk.md) and [1783](1783-ova-manifest-ignored.md). I had taken a container that goes on after its end for rare, but QEMU never shortens a file when it frees clusters.

## Fix

A container's format is now [always named](1782-export-imported-as-another-disk.md), by `--format` or a suffix, so what follows its end no longer matters. One that has been in use is imported exactly as a new one is.
A manifest's lines may have either form, and the checksum's length gives the algorithm. An xz file with padding between its streams must be unpacked first, since a zeroed stream looks the same.

The expected failure asked for an import under any name, with no flag. That is now refused for every container, on purpose, so it wasn't made to pass.

## Tests

`whole_images::a_container_whose_guest_has_trimmed_is_imported_by_its_name_or_its_format`. Its compressed file was refused by 0.3.0.
