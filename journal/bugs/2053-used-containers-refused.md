# Bug 2053: whole images that have been in use are refused as ambiguous

Status: partly fixed.

Harm: error.

Known issue: `disk import` refuses a container with unused space at its end as ambiguous, unless the file has its format's suffix, such as `.qcow2`. Give `--format packed`.

## How it showed

An outside test of the import's fixes compared them with 0.2.0. A qcow2 image after trims, bitmaps or a revert, a new fixed VHDX, and a manifest written by `sha256sum` were all refused.

## Cause

The fixes of bugs [1782](1782-export-imported-as-another-disk.md) and [1783](1783-ova-manifest-ignored.md). I had taken a container that goes on after its end for rare, but QEMU never shortens a file when it frees clusters.

## Fix

By its bytes such a file can't be told from a raw disk, so its name says which: `.qcow2` on a qcow2 image, and so on. An export's mark still comes first. A manifest's lines may have either form, and the checksum's length gives the algorithm.
Under other names these still need `--format packed`, as do tar archives with long records. An xz file with padding between its streams must be unpacked first, since a zeroed stream looks the same.

## Tests

`whole_images::a_container_whose_name_says_so_may_go_on_after_its_end_unless_it_is_an_export`, which wasn't run without the fix. `a_container_whose_guest_has_trimmed_is_imported_under_any_name` is expected to fail.
