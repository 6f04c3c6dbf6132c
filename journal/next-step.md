# One command after a power cut

## The problem

Five commands end waits after a power cut, and a status could offer three at once, each in a sentence of its own. On seven hosts with one away it advised `confirm-voter`, `resume` and `member remove`. The first satisfies the voters and leaves the missing host's logs waiting.
And with two hosts away, `resume` was advised even where both kept one log, or both voted, so that a second command had to follow.

## The choice

A status has a `next_step`, with the command and its risk. It is the one that gives up least and is enough by itself: `resume`, then `resume --yes`, `confirm-voter`, `member remove`, and the preview of `accept-loss`. The sentences stay, since programs match on them, and they have the alternatives.

Two hosts that keep one log leave it three keepers. Going on then takes `resume --yes` or removing both. Either is undone by one rollback that no anchor shows, and only the removal loses the hosts, so it is `resume --yes`. With three or more away, plain `resume` comes first: they are probably booting.

Where hosts have two histories there is no next step. The usual cure is to empty a stray, and naming `confirm-history` or `--keep` would invite the wrong one.

## Knowing beforehand that the margin is short

| Option | |
|---|---|
| Count the keepers that list each stranded log | Only thought through. While a voter is away, a keeper lists a log only after its own look at it, so for the first seconds the count is low, and would name the riskier command. |
| A new field or call | Only thought through. A report's layout is fixed in format 11, and a power cut in an upgrade is one of the cases. |
| Ask each keeper for its report with itself among the absent | Built. A log has a margin just if it could bear that, and any release answers. It costs one more report from each node, beside the second, and only while something waits for one or two hosts. |

A log that needs no takeover can count as short too, after a power cut of part of the cluster. That was only reasoned, and names `--yes` where the plain command would do.

## Tests

`next_step::` in the simulator runs the named command and nothing else, and reads and writes every disk. Three tests have 100 hosts and four disks, with two hosts away: a voter and a keeper, two keepers of one log, and two voters.
