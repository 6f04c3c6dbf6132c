# Bug 123: under a low limit on recovery, health is `ok` with one copy

Status: fixed.

## How it showed

A review of bug 7's fix. Two homes were lost, the third was draining, and recovery was limited to 1 byte a second. One new home fetched the object, and the source went silent and then out. Health was `ok`, and `kelpie check` found one copy.

## Cause

A home began to answer for a copy only after the pause that pays for its last chunk. That is milliseconds at the usual rates, and an hour at this one.

## Fix

It answers for the copy from the step in which it is stored (`holder/recovery/intake.rs`). So does a stand-in.

## Cost

A stand-in compares a partition once more after a spell of fetches.

## Tests

`copies::fetched_copy::a_home_answers_for_a_copy_while_it_is_still_paying_for_the_fetch` in the simulator, which is that case, and fails without the fix.

## Attack

A tester ran the case on nine real nodes, three times with one object at 1 byte a second, and three times with twelve at 4 KiB a second. Health was `ok` in two of those, and `check --quick` then passed. Everything read right once the nodes were back.

By reading, a partition that was fetched in counts against health for as long as any fetch there is paying. Nothing was found.
