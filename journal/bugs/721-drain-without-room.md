# Bug 721: a drain whose data can't fit fills every other host, and guests get `ENOSPC`

Status: fixed.

## How it showed

A tester drained one of four hosts that were 82% full. Recovery filled the other three, and a VM's overwrites failed until the drain was cancelled. No data was lost.

## Cause

Only the number of hosts was checked.

## Fix

The node that takes the command asks the others for their usage, and refuses if the hosts that would remain can't hold all copies short of the fiftieth that is left for guests (`node/capacity.rs`). No host is counted on for more than one copy of everything, and no rack for more than placement gives it.
A node that is down is taken to have as much for each of its partitions as the others have. `status` counts racks in the same way, when it warns that a host's loss couldn't be repaired.

## Cost

One round of reports for each drain. It is an estimate, made once: another host that doesn't answer is taken to have room, and writes can still fill the rest. `drain --cancel` ends that.

## Tests

`a_drain_is_refused_if_the_other_hosts_have_no_room_for_its_copies`. With the check switched off, after the fix had been committed, it failed: the drain was accepted.
The tester's script, with real processes, no longer shows the fault.

## The attack on the first fix

A tester ran drains on real processes, beside a VM's checked writes. Two that fitted, one with only 18M of 400M to spare on each host, ended with no error. A second drain, begun 3 s after a first and with no room for both, was refused.

The drain of a node that is down wasn't checked, since its usage is unknown. With four hosts 82% full, it filled the other three in two runs of two, as before the fix. The VM's light load got no error.
`a_drain_of_a_node_that_is_down_is_refused_if_the_other_hosts_have_no_room` was an expected failure until that was fixed.

Another tester drained one of six hosts in three racks, all up and 56% full. The drain was accepted, the other host of that rack filled, and the drain didn't end, although the other four had room. The VM got no error.
`a_drain_on_three_racks_is_refused_or_ends` was an expected failure until that was fixed.

Those two weren't run again on real processes. `a_drain_that_fits_is_accepted_on_three_racks_and_of_a_node_that_is_down` is their control.
