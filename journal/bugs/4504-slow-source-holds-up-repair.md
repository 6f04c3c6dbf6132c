# Bug 4504: one host with a slow link holds up the repair of well hosts

Status: open.

Harm: stop.

Known issue: **Overload.** If one host has a slow link or drive while another is lost, repair can all but stop on the well hosts too, and data stays at two copies. Set a rate with `kelpie recovery limit`. No test repeats it.

## How it showed

In an outside test with slow links, by a model, in 3 runs of 3. Earlier forms of it missed in about half of their runs. One link of six dropped to 20 Mbit/s, and well hosts with idle links then fetched 0.1 MiB/s for a minute or more. Without the slow link, repair took 20 to 30 s (S12). The fix of [bug 3700](3700-repair-falls-behind-among-slow-hosts.md) saw only to slow targets, and this is a slow source.

## Cause

Read, and partly confirmed: with `recovery limit 8M` it showed in none of three runs. A source sends at a third of the speed that it has measured for its own fetches (`holder/src/recovery/source.rs`). A target has eight turns for all sources, and the slow fetches come to hold them all, each claiming its object against quick sources (`intake.rs`). The gauge and the ceiling are one for each target, so the slow source sets the others' pace.

## Fix to try

No fix has been tried. Keep the gauge and the turns by source, and let a quick source take over a claim.
