# Bug 2112: a flatten is refused as superseded by a writer that has been replaced

Status: fixed.

## How it showed

The simulator's seed 2305 at 65094bf1. No release had it.

## Cause

[Bug 1838](1838-late-reconnect.md)'s fix judged the ticket by the session's own state, with no word from the keepers. The refusal came in no time, and no rename was near, so I infer that the session had been deposed and had seen fewer commands than the ticket.

## Fix

The writer confirms that it still is one before it refuses.

## Tests

Only the seeds, whose schedules have changed since.
