# Bug 1730: `accept-loss` leaves a disk stopped with "two histories", though nothing was restored

Status: fixed.

## How it showed

An outside test of suspected bugs killed three keepers of a disk among nine hosts, and dropped the large packets of its gateway's calls. In 6 clusters of 13, `accept-loss --yes` removed the three and exited 1, which by promise C1 means that nothing changed.

The disk stayed stopped after the network was mended, and a repeat was refused. `status` said that the log had two histories, and to empty any host on a drill's folder. In one run only the gateway, alone on its side, had the saved writes.

## Cause

The first guess was that two salvages began rival branches. A trace showed no salvage at all, and one branch.

Keepers note how far a stranded log goes, and take any that later has more for an exchanged folder. But that note fences nobody, so the old writer's records could go on arriving at some keepers and not at others.

## Fix

What a keeper has counts as noted if it has run ever since a writer last called on it, since then its folder wasn't exchanged (`stranded_at` in `log/forks.rs`). The others raise their notes at their next look. If those keepers restart before that, the operator still has to choose.

`accept-loss` with no nodes is refused beside a real fork before it changes anything. If it meets one after it has made its epoch, it exits 3.

## Tests

`mistaken_histories::accepting_a_loss_while_the_gateway_loses_large_messages_leaves_one_history` forked the log in 26 of its 32 seeds, and now does in none. It also checks that a refusal removed nobody, and that a repeat ends. The outside test no longer shows it. The model of histories has the rule, but no writer that outlasts a stranding.
