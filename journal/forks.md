# Forks: a salvage never chooses between histories

## The problem

In [bug 916](bugs/916-a-drill-that-made-no-epoch.md), one folder of a drill had a later branch than four real keepers, and `accept-loss` went on from it.
In [bug 917](bugs/917-later-folders-complete-a-stranded-log.md), two later folders completed a log that a restore had stranded, and undone writes came back.
Each has a twin with the same bits that needs the opposite answer:

| The keepers have | One history | Its twin |
|---|---|---|
| A child branch on one, and its parent on four | A drill's folder. The parent has the saved writes | Four rollbacks to before a power cut. The child has them |
| More of a stranded log, on two hosts that had none | Later folders after a restore. Their writes are undone | Three hosts started on old folders by mistake, and two are back. Their writes were saved |

So no rule can choose rightly in both. But waiting is wrong in neither.

## Options

| Option | Why, or why not |
|---|---|
| Go on from the side that three nodes have | Only thought through. It is right for two strays, and silently loses writes after three rollbacks that can be seen. |
| Record where a branch left its parent, and prefer a parent that went on from there | Only thought through. An idle disk's parent hasn't gone on, so the drill's writes would still be taken up. |
| Have logs wait for an era, so that every drill has one | One missing voter would stop every disk. |
| Have a stranded log's keepers begin a branch | Only thought through. It needs half a takeover with no writer, and a mistaken one could never be undone. |
| A flag that says "stranded", which only a salvage clears | Only thought through. It stops a folder that was only unmounted too, and the salvage would take the undone writes up. |
| **Note how far the stranded log went, call any second history a fork, and have the operator name a side** | Built. [The manual](../docs/internals/log.md#forks) has the rules. |

The operator names nodes, and not "newer" or "older", since one stray may be ahead in some logs and behind in others.

## What each rule gains

The model of histories now asks, in every state with a lost folder, what a salvage would serve. It also lets a restore's first recovery find the log stranded.

| Rule | Without it | With it |
|---|---|--:|
| `SalvageNeverChooses` | a drill's folder has its history taken up | 307,642 states, safe |
| `NoteStranding` | later folders complete a log, and an undone write is served | 371,030 states, safe |

The model runs `BranchId::may_rival` and `Stranding::end_of`, and copies the rest. It has no unmounted folders, and neither the operator's choice nor what follows a salvage; the simulator's scripts have those.

## Wrong guesses

- That an unmounted folder can't be told from a later one. An empty folder draws a new id, so the real one is back under a third.
- That this was all that such a folder needed. A salvage seats it under its new id, so after an interruption it passed for a latecomer. An existing test found that. An ordinary takeover has the same step, which was only reasoned.
- That a log always goes on once it has been recovered. The model found one that a harmless later folder had completed, with two seats still vacant, which one more loss stops. That is three losses, and the model now allows the stop.

## What it costs

A restore from backups on both sides of a power cut now takes `accept-loss --keep` with every node named, where plain `accept-loss` did. So does the twin of bug 917, which used to mend itself.
A keeper's stored state for each log grows by one byte.

## What is left

- A later folder that turns up before every member has been heard is part of the log's first recovery, as for a log that isn't stranded, unless [three keepers are on copies](bugs/1728-later-folder-is-taken-up.md).
- A host that had no backup, and started empty, is just like one that was unmounted. Its later folder completes the log.
- If later folders replace every keeper that had the note, theirs is the only history left. It takes `accept-loss`, but no choice.
- A keeper that was backed up between its install and its first roster makes no note, unless some other node has a roster. That was only reasoned.
