# Bug 1770: a web server's error page is imported as a disk

Status: fixed.

## How it showed

An outside test of backups and images imported pages that began with `<HTML>`, blank lines, a comment or `<h1>`. Each became a disk of 512 bytes.

## Cause

A page was known by three exact beginnings.

## Fix

Text is refused: a head with no control characters that is markup, or that is the whole file and isn't whole sectors. That also covers JSON, and a bare `Not Found`. A small text file now needs `--format raw`.

## Tests

`whole_images::text_is_not_taken_for_a_disk`. It failed before the fix.
