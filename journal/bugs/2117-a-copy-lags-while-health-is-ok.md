# Bug 2117: a home's copies are behind just after health was ok

Status: open.

Harm: report.

Known issue: In two simulated runs, `check` found a few objects with only two good copies just after health was `ok`. No read was wrong.

## How it showed

In the simulator's seeds 2007 and 3626, of 5,376. A check that began when health was `ok`, while guests went on writing, found three objects with two good copies.

## Cause

Not traced.

## What is left to try

Find whether write-back went round that home after the `ok`, or before.

## Tests

Those seeds are expected to fail.
