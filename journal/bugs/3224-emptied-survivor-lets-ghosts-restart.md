# Bug 3224: hosts that were given up restart beside a survivor's empty folder, and serve old data

Status: open.

Harm: data.

Known issue: If `accept-loss` has left only just over a tenth of the hosts, and one or two of those are later emptied, the hosts that were given up can boot beside them while the real members are silent. They then serve old data unasked, and health there is `ok`. Keep hosts that were given up stopped, and wipe them once their objects are no longer needed.

## How it showed

In [an outside test](../folder-checks.md), with `anchor` set and without `trust-drives`:

1. Four of five hosts were given up, which needed no `--destroyed`. Two new hosts joined, a disk was overwritten, and health was `ok`.
2. The power failed. The survivor's volume was emptied, which is one loss, and its anchor stayed.
3. The four booted beside it, and the two new hosts were late.

Within 12 s health was `ok`, and all 2,048 blocks of the disk were those from before the loss. The five ran on once the two new hosts had started, whose `status` named the other history. Five of six hosts restarted in the same way. With the survivor off, neither they nor six of seven served anything.

## Cause

[The rule of a tenth](../rule-of-a-tenth.md) has a loss leave one host more than a restart may lack. An empty folder under a member's name counts as heard, as it must if a power cut and an emptied host are to need no operator. So the rule has no margin for the two folders that may be lost.

## What would fix it

Neither of these has been tried.

| Option | Cost |
|---|---|
| Have a loss leave two hosts more | Under ten hosts, any loss that leaves fewer than three takes `--destroyed`. |
| Have an empty folder answer with the newest epoch in its anchor, under whatever id | It does nothing for a host that was reinstalled whole. |

## Tests

`rivals::given_up::an_empty_folder_under_a_survivors_name_lets_no_given_up_hosts_restart` is expected to fail.
