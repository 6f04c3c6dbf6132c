# Bug 1783: an OVA that fails its manifest's checksum is imported

Status: fixed.

## How it showed

An outside test of other systems' users' mishaps zeroed a block of the VMDK in an OVA. It imported with exit 0 and wrong bytes.

## Cause

The manifest was passed over.

## Fix

The disk must match its SHA-1, SHA-256 or SHA-512, and every file that the manifest lists must be there (`transfer/archive.rs`). A line that can't be understood is refused too. It costs one more reading of the scratch file.

## Tests

`whole_images::an_ova_must_match_its_manifest`. It failed before the fix.
