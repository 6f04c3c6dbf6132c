# Bug 3224: hosts that were given up restart beside a survivor's empty folder, and serve old data

Status: fixed.

## How it showed

In [an outside test](../folder-checks.md), with `anchor` set and without `trust-drives`:

1. Four of five hosts were given up, which needed no `--destroyed`. Two new hosts joined, a disk was overwritten, and health was `ok`.
2. The power failed. The survivor's volume was emptied, which is one loss, and its anchor stayed.
3. The four booted beside it, and the two new hosts were late.

Within 12 s health was `ok`, and all 2,048 blocks of the disk were those from before the loss. The five ran on once the two new hosts had started, whose `status` named the other history. Five of six hosts restarted in the same way. With the survivor off, neither they nor six of seven served anything.

## Cause

[The rule of a tenth](../rule-of-a-tenth.md) has a loss leave one host more than a restart may lack. An empty folder under a member's name counts as heard, as it must if a power cut and an emptied host are to need no operator. So the rule has no margin for the two folders that may be lost.

## Fix

A loss must leave two hosts more, unless it gives up three or fewer. The model of given-up hosts was given two emptied survivors first, and fails with the old count.

| Option | Verdict |
|---|---|
| Have every loss leave two hosts more | Not built. Giving up three of five would take `--destroyed`, though three hosts and two empty folders wait for `confirm-voter` anyway. |
| **The same, for a loss of four or more** | Chosen. One survivor of five or more hosts now needs `--destroyed`. |
| Have an empty folder answer with the newest epoch in its anchor | Not built. It does nothing for a host that was reinstalled whole. |

It allows for the two losses that the promises bear. Three or more survivors that answer on empty folders at once, as after they were removed and wiped, can still make up the count for hosts that `accept-loss` was told were gone. That is with [bug 3001](3001-an-operators-word-is-false.md), and was only reasoned.

## Tests

`rivals::given_up::an_empty_folder_under_a_survivors_name_lets_no_given_up_hosts_restart` failed on six hosts before the fix. It now gives up as many of five, six and eight hosts as it may, with and without `--trust-drives`, and empties two survivors.

Four tests whose faults need a larger loss than is now allowed give `--destroyed`, and assert what they did before: two in `eras::gaps`, the drill on one host, and `no_rejoin_lets_the_other_sides_salvage_replace_a_saved_write`. The two tests of the refusal have the new counts.

On real nodes, the outside test's script now ends at its `accept-loss`, which is refused.
