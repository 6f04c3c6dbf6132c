# Bug 1748: a cut-off compressed qcow2 is imported with wrong bytes

Status: fixed.

## How it showed

An outside test of backups and images cut 1,000 to 30,000 bytes off compressed qcow2 files. Nine of twelve imported with exit 0, and had up to 48,408 wrong bytes.

## Cause

QEMU reads zeros beyond a file's end, and zeros often decompress to something. The import compared the file's length with the offsets from `qemu-img map`, which gives none for a compressed cluster.

## Fix

`transfer/extent.rs` reads the L2 tables. They give a compressed cluster's length only in sectors, and a whole file may end within the last. So comparing lengths would either refuse whole files or miss a cut of under 512 bytes.
A cluster that reaches past the file's end is therefore decompressed from the bytes that are really there. A stream-optimised VMDK's grains are walked likewise. It costs one more reading of the tables.

## Tests

`whole_images::a_compressed_qcow2_needs_all_of_its_last_cluster`. It failed before the fix.
