# Bug 3841: backups with the same `run` can be of two instants

Status: fixed.

## How it showed

In an outside test, a runner was killed between the backups of a VM's two disks, while a second runner's clock was two hours ahead. The same run was taken again, and expiry kept one disk's backup from each taking. Restoring by the manual gave a state that never existed, in two tries of two. That broke E2. No release had it.

## Cause

A name was taken for an identity. A run was its period, serial and count of disks, and that name is free again once its snapshots have gone.

## Fix

A backup's `run` has `instant`, a hash of the ids of all the run's snapshots. Backups of two takings then neither match nor make a whole run together. The snapshots' time would have been simpler, but is a clock, of whole seconds.

## Tests

`runs_of_one_period_differ_unless_they_are_of_the_same_snapshots`, and the outside test's script.
