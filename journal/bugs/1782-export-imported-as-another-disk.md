# Bug 1782: an export that is imported with no flags becomes another disk

Status: partly fixed.

Harm: data.

Known issue: If a guest's whole disk is exactly one container or archive, or begins with one and is exported under that format's suffix, and the export is piped or copied without extended attributes, `disk import` unpacks it. Import exports with `--format raw`.

## How it showed

An outside test of other systems' users' mishaps had a guest write a tar archive or a qcow2 image at the start of its disk. The export of 8 MiB came back as 1 MiB of other bytes, with exit 0.

## Cause

The format was told from the first bytes alone, and whatever followed the container was ignored.

## Fix

A container, archive or compressed stream must account for the whole file, by its own tables (`transfer/extent.rs`, `padding.rs`). Otherwise the file is refused as ambiguous, and `--format raw` or `--format packed` says which it is.
`disk export` also gives a regular file an extended attribute, and such a file is never unpacked unasked. The attribute only ever causes a refusal, since it outlasts an overwrite in place.

The cost is that some real containers now need `--format packed`: one on a larger block device, or a qcow2 image with freed clusters at its end.
A name that ends in the container's suffix [spares most of those](2053-used-containers-refused.md). Refusing every container that is whole sectors would end the remainder, and with it nearly every plain import. That wasn't built.

**What is left can't be told.** If a disk is, to its last sector, one whole container, and its export has lost the attribute, the import is given the same bytes and the same command line as for that container.
So it is for a disk that only begins with one, in a file with that suffix, and a container with freed space at its end. Only refusing the real containers too would end either.

## Tests

`whole_images::a_disk_that_only_begins_with_an_archive_or_a_container_is_ambiguous` and `an_exported_file_is_never_unpacked_unasked` failed before the fix. `a_disk_that_is_exactly_a_container_survives_a_pipe` is expected to fail.
All the containers were made by QEMU 7.2. None from VMware, VirtualBox or Hyper-V was at hand.
