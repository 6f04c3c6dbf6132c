# Bug 4101: after a power cut, `recovery watch` advises a command that isn't enough

Status: open.

Harm: error.

Known issue: **Power cuts.** If every voter returns from a power cut and another host doesn't, `kelpie recovery watch` and the first problem in `status` advise `cluster confirm-voter`, which leaves the disks stopped. Run the command that `status` gives under `Next`, which is `kelpie cluster resume`. No test repeats it.

## How it showed

In [a walk through the manual](../new-operator.md), both times that the one missing host of six was the one that didn't vote. `status` then named three commands: `confirm-voter` in its first problem, `member remove` in its second, and `resume` under `Next`. `recovery watch` prints only the first problem.

The second time, `confirm-voter` was run. It succeeded, and 20 s later 18 logs still waited for the missing host. `recovery watch` then named no command. `resume` took 5 s, and every acknowledged write was there.
With a voter missing instead, the first problem named `resume`.

## Cause

`RollCall::next_step` knows that a confirmation would satisfy the voters and leave the missing host's logs waiting (`does_resume_confirm`). `RollCall::unconfirmed`, which writes the first problem, always advises the confirmation.

## Fix

Untried: have `recovery watch` print `next_step` when there is one, and leave the advice out of that problem if the next step is another.
