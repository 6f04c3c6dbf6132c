# Bug 2605: the only way round a broken link is found up to 8 s after it is back

Status: fixed.

## How it showed

Seed 1412 of the simulator failed, after other fixes had shifted its schedule. Three nodes had a lasting cut, and the third was cut off for 6 s. Once it was back and health was `ok`, an attach had no answer in its 2 s.

## Cause

When the relay failed, the caller forgot that the link was broken, and took the far node for one that may be dead. So it doubled its pauses, up to 8 s, and gave the direct link 2 s more before each search.

## Fix

A link that has needed a relay counts as broken until it answers. Its searches are a second apart, and begin at once. That costs a few more pings to a relayed node that has died, until it is marked down.

Excusing the impatient client beside a lasting cut was thought about, and dropped: guests waited for the same search.

## Tests

`links::writes_go_on_soon_after_the_only_way_round_a_cut_is_back` keeps the relay away for 6 to 19 s. A write then waits 1.0 to 2.7 s more, and without the fix 1.3 to 7.8, against its limit of 4. Seed 1412 passes.
