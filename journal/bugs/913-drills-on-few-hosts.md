# Bug 913: the folders of a drill on three hosts or fewer draw the real cluster in

Status: open.

Known issue: if a drill ran on three hosts or fewer, and one or two of its folders turn up in a real cluster that was rebooted and has had no epoch since the backup, the real hosts take the drill's era on. Those that the drill had given up stop as removed, and a cluster of three serves the drill's data after the `confirm-voter` that `status` asks for. Wipe a drill's folders when it ends.

## How it showed

The rule's author listed two cases as limits. [An attack on eras](../attack-on-eras.md) ran them in the simulator, and found a third: the real cluster may be of any size, if the drill gave up all but three hosts. Two of its folders draw in the third host, and that makes three vouchers for the rest.

## Cause

A node takes an era on if all its other voters vouch for it, however few. That lets a cluster of three bear a rollback, and lets a host learn that it was given up. Within that rule two strays are enough.

## What was tried

Nothing was built. Such an era could be taken on only at an operator's word, at the price of one more command after a rollback in a small cluster.

## Tests

These are expected to fail:

- `three_hosts_do_not_serve_two_folders_of_a_drill`
- `the_folder_of_a_drill_on_one_host_stops_no_rebooted_cluster`
- `two_folders_of_a_drill_on_three_hosts_stop_no_rebooted_cluster_of_five`
