# Bug 913: the folders of a drill on three hosts or fewer draw the real cluster in

Status: fixed.

## How it showed

The rule's author listed two cases as limits. [An attack on eras](../attack-on-eras.md) ran them in the simulator, and found a third: the real cluster may be of any size, if the drill gave up all but three hosts. Two of its folders draw in the third host, and that makes three vouchers for the rest.

## Cause

A node takes an era on if all its other voters vouch for it, however few. That lets a cluster of three bear a rollback, and lets a host learn that it was given up. Within that rule two strays are enough.

## Fix

Fewer than three vouchers are enough only if they are all the other voters, prove their memory and are at their usual addresses, and nobody that the era has removed is running. A folder that turns up has no marker, so it can't pass.
Otherwise it takes `kelpie cluster confirm-history`, through a node that has the era.

That is a command of its own because `confirm-voter` follows every power cut in a small cluster, and what it vouches for, the list of members, is true of a drill as well. Neither it nor `member remove` passes an era on any longer.

## Tests

These pass with their schedules unchanged. The first now also tries `confirm-voter` at every node, and recovers the real data.

- `three_hosts_do_not_serve_two_folders_of_a_drill`
- `the_folder_of_a_drill_on_one_host_stops_no_rebooted_cluster`
- `two_folders_of_a_drill_on_three_hosts_stop_no_rebooted_cluster_of_five`
