# Bug 4548: `--every 1mo` and `--trash 1mo` are refused, and `1m` is a minute with no word

Status: open.

Harm: error.

Known issue: **Commands and health.** `--every 1mo` and `--trash 1mo` are refused, though the manual lists `mo`. `1m` is accepted as a minute, and neither command says so, so `--trash 1m` keeps a disk for only that long. Write `30d`. No test repeats it.

## How it showed

In an outside test that recreated other systems' bug reports, by a model, in 2 runs of 2. `schedule list` prints `mo`. `--every 1month` and `1y` are 30.44 and 365.25 days, where `--keep` has 30 and 365.

## Cause

Only read. Those flags parse with `Span` (`kelpie/src/units.rs`), while `--keep` and the listing use the table in `manage/schedule.rs`. Proxmox's `kelpie-trash` has `m`, and no `w` or `mo`.

## Fix to try

No fix has been tried. Use one table of units. Have `disk delete --trash` and `schedule add` print the time in words.
