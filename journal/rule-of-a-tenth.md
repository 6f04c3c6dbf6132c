# The rule of a tenth

## The problem

Hosts that `accept-loss` had given up could restart the cluster by themselves, and serve old data ([bug 1725](bugs/1725-given-up-hosts-go-on.md)). 0.3.0 made a restart wait for a majority of the hosts, but a loss could give up a majority. The bug was listed as needing `--trust-drives`. That was wrong: five of eight hosts, all the voters, did it with default settings, on real processes, twice in two tries.

Such hosts have the same bits as the first to boot after a power cut. Only a count can tell them apart, and only if the two commands share it.

## The choice

A restart may lack at most a tenth of the hosts, rounded down, and a loss must leave more than that. The model `given_up` calls both shipping rules, for every size from 3 to 63, and for 599, 600 and 1,000 hosts. It fails with either half alone. It also shows that no loss is refused unless its hosts could restart.

| Option | Result |
|---|---|
| A majority to restart, and a loss keeps half | Safe, in the model's mixed scenario. But a loss of most hosts is just when `accept-loss` is needed. It is the rule until `cluster upgrade`, since any host may boot into 0.3.0. |
| Every host to restart | Only thought through. Among 600, some host is always away. |
| A tenth | Chosen. 60 of 600 may stay away, and 61 survivors are enough. |

With a tenth or fewer left, `--destroyed` goes on, as the operator's word. The refusal could not simply stand: nothing can be admitted without voters, so such a cluster would have no way on.

## What it costs

Under ten hosts, one that misses a power cut stops every disk until `cluster resume`, and `--trust-drives` no longer spares that. Among 6 to 9 hosts, that host used to stop only the disks whose logs it kept.

## Wrong guesses

The first version only changed the count, and 33 of 575 scripts failed, with all three of membership's random storms.

- **It applied the count to five hosts or fewer.** Their voters then answered no takeover, so `status` couldn't name the stopped logs or advise a removal. There a quorum of everybody hears every host anyway, so only `--trust-drives` counts them now.
- **`member remove` and `accept-loss` waited for the very hosts that they named,** and sent the operator to `confirm-voter`. A vote now carries those names. The voters still want a real majority, as they did in 0.3.0.
- **Health was `degraded` while nothing was served,** if a voter was among the missing. 0.3.0 had that too, below a majority. It is now `unavailable` once three voters wait.

A voter that waits still says that it is a copy, since the answer's layout has one bit for both. So `status` advises `confirm-voter` beside `resume`. Either ends the wait.

## What is left

The count is of the epoch that the given-up hosts have. If they ran on without the survivors, and marked those out, nothing makes them wait. That, and a false `--destroyed`, are [an operator's false word](bugs/3001-an-operators-word-is-false.md). A node of 0.3.0 that is given `accept-loss` checks nothing.
