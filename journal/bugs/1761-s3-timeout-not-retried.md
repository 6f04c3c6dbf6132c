# Bug 1761: an S3 request that times out is never retried

Status: fixed.

## How it showed

An outside test of backups left one `PUT` unanswered. The backup failed after 300 s.

## Cause

The library retries for 180 s, which is less than one timeout. It never retries a conditional write that has timed out.

## Fix

The time for retries is now three timeouts. Conditional writes and deletions are tried a second time by us, and a write then accepts its own file.

## Tests

No test in CI covers the library's retry, which goes by the real clock and takes five minutes. The seeded test loses answers to writes and deletions. The script that first showed it no longer does.
