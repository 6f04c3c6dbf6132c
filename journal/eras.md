# Eras

## The problem

A cluster that goes back to a backup hands out the same epoch numbers again. A folder, a drive or a store from after the backup then passes for news, and so does a drill of that backup.
[Bug 700](bugs/700-later-files-after-a-restore.md)'s first fix skipped a million numbers when three voters had new birth times. Three of its tests stayed expected failures, and its page listed more cases with no test: it missed snapshots of volumes, forced epochs, drives, stores by themselves, and drills.
All had one cause. The restore had to be noticed, and a snapshot of a volume has the very bits of a power cut.

## The choice

Treat every power cut as a possible restore. Voters that can't prove their memory start an era with a random id, and everything that is sent or stored says which era and epoch it is of. [The manual](../docs/internals/epochs.md#eras) has the rules.

| Option | Verdict |
|---|---|
| Skip numbers after a restore that shows | In fa0616ac, and deleted by 11408912. See above. |
| A new cluster id at each restore | Only thought through. It needs the restore noticed, and refuses hosts that are merely late. |
| Compare the hashes of histories | Only thought through. A node would keep every epoch's hash, and a drill descends from the backup all the same. |
| Eras | Built. About 13 bytes in the epoch for each power cut, and 10 more in each message after the first. |

## What each rule gains

The model calls the shipping `Eras::lineage`, `begins_era` and `Evidence`. It has three or five voters, a late host and three decisions, with power cuts, a drill, a restore and an undone removal.

| Without | The model finds |
|---|---|
| a new era when the voters are unproven | a later folder is taken for news |
| leaving an earlier proposal as it is | a host that heard of an epoch just before the power failed is refused for ever |
| an end to each era | a later folder's calls are taken |
| three vouchers | one folder of a drill draws a host in |
| witnesses | nobody but its proposer can ever take an era on |
| asking the voters first | a late host takes a stray's epoch, and becomes a stray |
| waiting for silent voters | the same, if it hears only the stray |
| doubting voters that have accepted an era | a stray outruns the decision |
| vouchers for a removal | an undone one is taken on before the era |
| proof of memory from fewer than three | two folders of a drill draw in the third host |
| labelling with the stored epoch only | after a power cut a drive is ahead of its own node |

It leaves out changes of voters, emptied hosts, operators' words, undone proposals and forced epochs. The membership's random tests and the simulator cover those.

## One rule for every epoch

[An attack](attack-on-eras.md) found four bugs with one cause: somewhere, one or two hosts were believed. A later epoch of the node's own era needed no voucher (910), silent voters counted as agreeing (915),
a small era needed only its few voters (913), and a single doubter stopped everybody (914). Now one function, `Evidence::verdict`, judges every epoch that could be a stray's, and it replaced three special cases.

| Option for 910 | Verdict |
|---|---|
| Logs wait for the era | Only thought through. One absent voter would stop every disk after each power cut. |
| The three voters that a takeover hears close the epoch | Only thought through. Two of them may have forgotten deciding its successor, so a decided epoch would be undone within two losses. |
| A removed keeper keeps a newer branch, and hands it over | Only thought through. Ghosts' branches descend from the real one too, so they would replace real writes. The hosts would also stop first. |
| Every later epoch needs three vouchers | Only thought through. Two rollbacks just after any decision would need an operator. |
| Only one that gives something up needs them | Built. No disk waits longer after a plain power cut, since the three voters that accepted a removal vouch for it. |

| Option for 913 | Verdict |
|---|---|
| `confirm-voter` at the newer side, with a warning | Rejected. Operators and scripts give that word after every power cut. |
| A word of its own, always | Rejected. One host of three that is restored beside two running ones would need it, though their markers show that they aren't strays. |
| A word of its own, unless the voters prove their memory | Built. |

The model's first counterexample to the new rule was its own fault: it called a voter proven before that had heard of the epoch which seats it. The race beside it was real ([bug 1002](bugs/1002-a-later-folder-outruns-a-decided-era.md)).

## Labels

A label that is written before each epoch is acted in would put two syncs before every append, just when a host has failed. So only a new era holds the logs up, and a later epoch of the same era is named a moment after it is stored.
What is written in that moment passes for the epoch before. That is no different from a node that hasn't yet heard, which no rule can prevent. A store writes its head only before its next commit, so an idle drive stays idle, and one that hasn't changed since the backup isn't refused.
The cost in time wasn't measured.

## Wrong guesses

- **"Three of the era's voters" is enough of a rule.** It can't start: at first only the proposer has the era. Hence witnesses, which are told beforehand. Then the random tests stalled, in one seed of the first 52 with two of three witnesses emptied, and in another where the third voter was the asker's own successor. Any three members do as well against two strays, so non-voters are asked too.
- **A drive that is ahead of its node should wait.** That kept out a dead host's drive in a cluster whose survivors were an epoch behind, and seven tests of salvages failed or hung. It now serves until its era turns out to have ended before it.
- **A forced era ends the one before like any other.** The lost hosts nearly always have an epoch that the survivors missed, so their drives, with the last copies, were refused. A forced era takes those, but [not its survivors'](bugs/918-a-forced-era-serves-later-drives.md).
- **Whoever hears of a newer era can wait quietly.** Then old folders that met one real host would have gone on beside it, where before they stopped. That would have widened [the ghosts' limit](../docs/internals/rollbacks.md#ghosts). So an unproven node that meets such an era answers nothing, and takes no operator's word while that host runs. That in turn stopped too much, until the era's [own members were counted](bugs/914-a-drills-folder-stops-a-rebooted-cluster.md).

## What it costs

- Three hosts that go back to before an era no longer catch up from the other two, who look like a drill. That is beyond two losses, and takes `confirm-history`.
- Two sides that have each accepted the loss of the other stay apart. Before, the higher number replaced both.
- A host whose volume was snapshotted an epoch after its voters', and that starts after them, is refused: [bug 703](bugs/703-early-confirmation-locks-out.md).
- A forced epoch still skips 1,000 numbers. Nothing is told apart by that now, but a log may name an epoch that only the lost voters had, and wait for it. Doing without wasn't tried.

## Format 9

Every start already rewrote the identity, the keeper's manifest and each store's head before anything else, each in two copies. So raising their versions is the whole conversion.
A gap becomes an era that is named by its first epoch, which every node works out alike. A proposal that was accepted before the upgrade may have been applied by another node in the old format, so a difference hashes without its era, and a drawn era is the hash's seed.
