# Bug 1757: on a slow link a restore never gets anywhere, and a backup fails too

Status: fixed.

## How it showed

An outside test of backups had 4 Mbit/s to S3. Eight packs shared that, so the first came after 134 s.

## Cause

The node hung up on the idle session. Below 2 Mbit/s, all eight requests would also have timed out.

## Fix

Sessions are kept alive, as in [bug 1756](1756-mirror-stuck-after-trims.md). Packs begin one at a time, and go up to eight while each takes under 30 s. By arithmetic a link now needs 0.25 Mbit/s, and a mirror's about 0.3. Neither was tried.

## Tests

`a_fast_link_gets_every_pack_at_once_and_a_slow_one_no_timeout` covers the window, and was not seen to fail. No test in CI covers the keeping alive, since it takes over two minutes of a real node's time. The script that first showed it no longer does.
