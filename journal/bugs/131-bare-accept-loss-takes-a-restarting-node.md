# Bug 131: `accept-loss --yes` without names gives up a node that fell silent after the preview

Status: open.

Known issue: `kelpie cluster accept-loss --yes` without names removes every node that is silent at that moment, even one that is only restarting and has the last copy of a saved write. Name the nodes, as the preview prints them.

## How it showed

In a review of [bug 14](14-accept-loss-gives-up-unnamed-keeper.md)'s fix. The preview lists one node, a second falls silent, and the command asks for both to be removed. That was run against a pretend node; the loss that follows is bug 14's.

## Cause

Without names, the command works the list out again, and nothing ties it to the one that the operator saw.

## What was tried

No fix yet. Requiring names would end it, and would break every script that uses the bare form. Otherwise the node could remember its last preview, and refuse a bare command whose list has grown since.

## Cost

None.

## Tests

`accept_loss_without_names_gives_up_no_node_that_fell_silent_after_the_preview` in `manage.rs` is expected to fail. Its control, with names, passes.
