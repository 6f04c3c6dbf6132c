# Bug 16: `member remove` gives up last copies without `--yes` if their drive hasn't opened

Status: fixed.

## How it showed

A node was draining when two others were lost. It rebooted, and one drive was slow to open. `member remove` found nothing at stake, and a saved block couldn't be read afterwards.

## Cause

The node's count of objects leaves out drives that aren't in service, and the stakes took a count of zero for an empty node.

## Fix

A node is empty only if all its drives serve. Otherwise the stakes are worked out in full, so a dead drive doesn't bar the removal of a node whose data is safe elsewhere.

## Cost

Where three or more hosts are lost, leaving or have a drive out of service, `member remove` examines every disk first. That takes up to a minute, and disks that aren't examined by then need `--yes`. Removing dead drives avoids it.

## Tests

`copies::hidden_drives::a_node_whose_drive_has_yet_to_open_is_not_taken_for_drained` in the simulator, which is the original case, and fails without the fix. It goes on to remove the node once it is drained, and reads the block. `a_dead_drive_does_not_bar_the_removal_of_a_drained_node` is a second control.

## Attack

A review read the removal's checks, and ran nothing new. Its first check still goes by the count of objects, but can only refuse, and the stakes come after it.
