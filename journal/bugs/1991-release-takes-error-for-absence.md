# Bug 1991: a renamed disk stays reserved if one look at it fails as its domain stops

Status: fixed.

## How it showed

A reading of the code found it.

## Cause

The search for a renamed disk passed over any disk that didn't answer, and the release then succeeded.

## Fix

The socket's note gives the disk's id, and the catalog its name. Any error is tried again.

## Tests

`an_nbd_disk_grows_under_its_guest_and_is_released_after_a_rename` covers the path. No test makes that one look fail.
