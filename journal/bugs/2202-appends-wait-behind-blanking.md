# Bug 2202: a disk that saturates its keepers' drives delays its neighbours more than in 0.2.0

Status: open.

Harm: stop.

Known issue: While one disk's writes saturate the drive of `--data`, its neighbours' writes wait a little longer than in 0.2.0, and about twice as long until `cluster upgrade`. Limit that disk with `kelpie disk limit`. Nothing fails.

## How it showed

Two tests of the log failed once keepers [blanked their files](../last-frames.md). One log floods simulated drives of 256 MiB/s. Another's appends waited under 8 ms at the ninth decile, or 10 ms with large ones among them. They now wait 14 and 19 ms.
The tests were first given drives twice as fast. A review found that this hid the change.

## Cause

The pattern's writes take half of the drive, and are in the same queue as the frames.

## What was tried

| Change | Small appends, ms | With large ones |
|---|--:|--:|
| 8 MiB at once, as first built | 33 | 35 |
| No more than is queued, in writes of 1 MiB, which was kept | 14 | 19 |
| The same in writes of 256 KiB | 14 | 17 |
| 128 KiB | 12 | 18 |
| 64 KiB | 15 | 18 |
| [Stamps in place of blanking](../ring.md), which were kept | 8.5 | 10.1 |
| … with new files filled 256 KiB at a time | 8.6 | 10.3 |

With stamps the busy log gets 189 MiB a second through. What is still filled is new files, which go on growing through the test.

Left to try: admit less of one log's bulk (`log/keeper/bulk.rs`), or hold it back while blanked space is short.

## Tests

In `log/tests.rs`, `appends_beside_another_logs_bulk_do_not_wait_behind_its_blanking` has the old limits, and is expected to fail. The two original tests allow 10 and 12 ms.
