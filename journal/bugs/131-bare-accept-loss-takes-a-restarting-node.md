# Bug 131: `accept-loss --yes` without names gives up a node that fell silent after the preview

Status: fixed.

## How it showed

In a review of [bug 14](14-accept-loss-gives-up-unnamed-keeper.md)'s fix. The preview lists one node, a second falls silent, and the command asks for both to be removed. That was run against a pretend node; the loss that follows is bug 14's.

## Cause

Without names, the command worked the list out again, and nothing tied it to the one that the operator saw.

## Fix

A preview leaves its list and its epoch with the node that was asked. Without names, `--yes` gives up the silent nodes only if they are exactly that list, in that epoch. Otherwise it shows the stakes, prints the command with names, and exits 1.

- With no preview it can't be safe: silence doesn't tell a lost node from one that is restarting, and no wait would. It goes ahead only if no node is silent, and so none is given up. That is also the repeat after an unknown outcome.
- A refusal is no preview, or a script that retries would confirm a list that nobody has read.
- The node can't tell operators apart, so it keeps only the names that were in every preview since it started.

## Cost

A script that runs the bare form with no preview is refused, and must name the nodes. So must an operator whose second preview lists more nodes than the first. The API has one more path, `/v1/cluster/loss-preview`.

## Tests

In `manage.rs`: `accept_loss_without_names_gives_up_no_node_that_fell_silent_after_the_preview`, which failed without the fix, and `accept_loss_without_names_needs_a_preview_of_those_very_nodes_in_this_epoch`.
`loss_is_accepted_only_with_yes_and_includes_silent_nodes` is the control, in which the bare form follows a preview.

## Attack

A review read for a node that is given up unseen: after a preview with names, in another epoch, or by falling silent after the comparison, which the node that is asked refuses. The one way that it found takes two operators,
and a restart of that node between their previews. It wasn't run. The changed test is stricter, since it now allows no command at all.
