# Bug 4284: hosts that were given up restart beside three survivors' empty folders

Status: open.

Harm: data.

Known issue: Hosts that `accept-loss` has given up can restart the old cluster, and serve its old data, if they boot beside three survivors that have all been emptied. A node of 0.3.0 that is given `accept-loss` doesn't check that enough hosts survive at all. Wipe the hosts that you give up, and give the command at a node of this release.

## How it showed

[Bug 3224](3224-emptied-survivor-lets-ghosts-restart.md) had only reasoned it. Its script, with three folders emptied and not two, shows it in the simulator: five of eight hosts are given up, the power fails, the three survivors come back empty, and the five serve the disk as it was. That is beyond two losses, but promise O10 has no such limit. It wasn't run on real nodes.

## Cause

An empty folder under a member's name counts as heard by [the rule of a tenth](../rule-of-a-tenth.md), whose margin is for two of them.

## Possible fixes

None was tried.

- Count at most two empty folders as heard. Three would then make every power cut wait for `cluster resume`, in a cluster of any size, unless they fit within its tenth.
- Have an empty folder answer with the newest epoch in its anchor. That does nothing for hosts that were reinstalled whole.

The missing check in 0.3.0 is in that release's own code, and ends with support for it. It was only read.

## Tests

`rivals::given_up::three_empty_folders_under_survivors_names_let_no_given_up_hosts_restart` is expected to fail.
