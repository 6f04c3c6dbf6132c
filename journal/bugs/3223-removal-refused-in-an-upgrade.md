# Bug 3223: after a power cut in an upgrade, a host that is gone can't be removed

Status: fixed.

## How it showed

The upgrade's first step installs the package on every host and restarts nothing. [An outside test](../folder-checks.md) cut the power of seven hosts at that point, and one never returned. `member remove` said that the voters couldn't tell that their epoch was the newest. After `cluster resume` it worked. So it was with the command given at a node that still ran 0.3.0.

In a cluster that had run 0.4.0 before the cut, the one removal was enough, as promise S13 says.

## Cause

By [the rule of a tenth](../rule-of-a-tenth.md) a rebooted voter waits for absent hosts, unless the round says that it gives them up. That call, `VoteWithout`, goes only to voters whose release in the epoch has it. The epoch can't list their new release until they vote.

## Fix

Every answer says which release gave it. If that has the call, the round asks the voter again with `VoteWithout`. A step may always be repeated, so no rule of agreement changed.

A round that a voter of 0.3.0 leads still can't make that call, and then `cluster resume` comes first, as the status says.

## Tests

`conversions::a_host_that_is_gone_after_a_power_cut_which_began_the_upgrade_can_be_removed` was the expected failure.
