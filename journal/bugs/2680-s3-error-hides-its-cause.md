# Bug 2680: an S3 server that can't be reached is reported without the cause

Status: fixed.

## How it showed

A reviewer tried backups against MinIO over TLS. A closed port and a certificate that wasn't trusted both gave only "HTTP error: error sending request".

## Cause

The HTTP client keeps the cause in its error's sources, which weren't printed.

## Fix

The innermost source is added, unless the text has it already (`backup/src/error.rs`).

## Tests

`an_s3_server_that_cannot_be_reached_is_reported_with_the_cause` has a closed port, and fails without the fix.
