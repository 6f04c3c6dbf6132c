# Why patching didn't converge

**The problem, and how we knew.** Up to fa0616ac, 240 bugs were fixed while the open ones went from 38 to 80. The worst were narrowed several times each, and stayed open.

## What the patches had in common

Each tried to *notice* something that a node can't see.

| The question | The patches | Why each had a successor |
|---|---|---|
| Was this cluster restored? | files' birth times; leaps in epochs, positions and ids; screening what returns | A snapshot of a volume leaves no sign, and has the very bits of a power cut. A leap is only as good as its guess of how far the other history went ([750](bugs/750-backups-made-in-turn.md)). |
| Is this the client that had the disk? | notes of processes, hand-overs, timers, `--force` | A reconnecting QEMU sends only a name, and brings none of its back end's state. |
| Did this guest lose writes? | a flag on the reservation, and rules for when to clear it | It had been told of writes that only one process had. |

A guard of that kind splits the cases into those it catches and those it doesn't. An attack finds the second set, and the next guard splits that. Each guard also adds states for the others to get wrong.
A test for each bug kept the old cases from returning, but said nothing of the kind.

## What ended them

Rules that hold without the answer. [Branches](branches.md) and [eras](eras.md) begin after every power cut, so a restore needn't be noticed. [Tokens](part-tokens.md) and [URLs](disk-urls.md) make a client say who it is.
[Without `writeback`](no-writeback.md) there are no lost writes to track. Each costs something in the ordinary case, which is what the patches had been avoiding: a layer for each power cut, a command before a tool connects, a relay process.

## What that didn't end

The rules had holes of their own. The first attacks on [eras](attack-on-eras.md) and [branches](attack-on-branches.md) found more than a dozen, and that on [the clients' rules](attack-on-clients.md) seven.
Several were at an exception that had been made so that something needn't wait: an era adopted from fewer than three voters, or logs served before their era began. One was in the background merging that pays for branches.

Most of the models were written after the code, and so shared its assumptions. What found the holes was somebody else listing what each rule assumes, and [random restores](random-restores.md).

## What to do next time

- When a fix's page says what it doesn't catch, stop, and ask whether two histories with the same bits need different answers. If so, no guard will do: make the same answer right in both, or state the limit with its proof.
- Attack a rule's exceptions first.
- Count open bugs by their cause. The number fixed was rising all the while.
