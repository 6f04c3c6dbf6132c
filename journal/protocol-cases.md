# The protocols' rarer cases, at 6fad4a4a

The manual explains [the log](../docs/internals/log.md), [objects](../docs/internals/objects.md) and [epochs](../docs/internals/epochs.md) by their usual cases, and defines the terms.
These are the further conditions that models and bugs have shown to be needed, with their reasons. Read the section before you change its rule.

## The log

### Dropping a pointer

Say that a log has moved on from its keepers n7, n8, n9, n10 and n11, after n7's death.
That leaves pointers on n8 to n11, and they can't simply be dropped. If n8 and n9 dropped theirs, n10 were rolled back, and n7 and n11 had missed the move,
the old set would look like one with two losses, and only asking [every member](../docs/internals/log.md#an-old-roster) would show otherwise. So a node drops a pointer only if:

- it isn't a home, and three homes have stored that roster or a later one;
- every node of every roster that it ever stored has been removed, or says that it has no seat or knows that roster;
- all those sets had five seats. Then two rollbacks bring back two seats, and the other three count as lost.

### The exact conditions of a takeover

A writer sends a seat two things: **briefs**, which carry the roster and, if the seat lacks it, the mark; and
**appends**, which carry records. Each names its generation and the seat that it is meant for. The keeper refuses
it if it is not that seat or has promised a higher generation; otherwise it raises its promise, stores it, syncs,
and answers. A seat gets no record until it has acknowledged some brief of this generation, not necessarily the
latest. With a mark, a keeper also drops later records of an older author, which can never join the log.

1. **Probe** for the highest promise and roster, and [ask the writer](../docs/internals/log.md#who-may-take-a-log) that the keepers name. Both this and the fence go to the
   log's present homes as well as to the seats of every newer roster that turns up.
2. **Fence** with a higher generation. A keeper that has the log and has promised nothing higher
   promises durably, and answers with its seat, roster, mark and list of records. Every answer on the log's [branch](../docs/internals/log.md#branches) is merged,
   whoever gave it: a record is evidence even from a keeper that may have forgotten others, and so
   is the forwarding pointer of one that has retired. A refusal for a higher promise, now or later, ends
   the takeover: it must never pass for silence. A keeper that answers pings and isn't sick gets 8 s for its sync. One that has been late is asked
   how long its drive has lately taken, and every limit that depends on it, here and in appends and moves, grows by a multiple of that.
3. [Choose the branch](../docs/internals/log.md#choosing-a-branch), and take its highest roster. Each of its seats is now *trusted* (it answered as that very seat), *unproven* (the same
   tenure, in another incarnation or [under another id](#a-folder-that-was-only-unmounted)), *off the branch* (the same tenure, in another history), *lost* (it answered with no log or another tenure,
   or its node was removed or replaced by an empty folder) or *silent*. Go on in these cases only:
   - **Strong.** The roster isn't provisional, and each set has a quorum of trusted seats.
   - **Weak.** No seat is silent, and no set has more than two that are lost or off the branch. Every one of the log's present homes has answered too,
     and so have the seats of the [three highest rosters](../docs/internals/log.md#choosing-a-branch) heard,
     and none of them knows a later epoch than the taker. If any seat is lost, or a set has fewer than three, [every member](../docs/internals/log.md#an-old-roster) of the cluster has.
     The roster isn't [known to be old](../docs/internals/log.md#an-old-roster), and no set has three seats that are lost or [on copies](../docs/internals/epochs.md#data-directories-that-are-copies) that the epoch doesn't list yet.
     If it lists them, every member has answered. If three of a set are in incarnations that it doesn't list, three voters have. The answers come from
     three hosts at least, since two may have been rolled back together to an epoch that had no others. With
     [fewer than five voters](../docs/internals/epochs.md#three-or-four-voters), the epoch lists the present incarnations of those that answer: all of them, or all but one if the voters are four.
     The same goes for the seats of a set of three or four, [however many the voters are](bugs/150-small-set-of-keepers-forks.md).
   - **Attested.** Each set has a quorum of seats that have forgotten nothing, [on an operator's word](../docs/internals/log.md#resuming).
4. From the highest mark, take the highest accepted record at each position. Stop at the first hole, or at
   the first record whose author is older than its predecessor's. A listed record that then can't be
   fetched ends the takeover: it is not a hole. If a keeper is a second late with it, another is asked as well.
5. Restamp the roster with the new generation. In the strong case, it must be stored by a quorum. In the
   weak case, unproven seats are relabelled with the incarnations that answered, those that are lost or off the branch become **vacant**, the roster is
   provisional, it may [propose a branch](../docs/internals/log.md#beginning-a-branch), and it must be stored by *every* seat that isn't vacant. No record is sent and no move is begun before that.
6. Commit the prefix under the new generation, then a START record, and only then serve. A provisional
   roster is now sent again, under the next serial, as an ordinary one. START says nothing about the records
   before it, because one that was never committed may be recovered on top of other ones.

### Absent keepers in a resume

An attested takeover is a weak one, with two differences:

- It always begins a branch. If the word is false, saved writes may be undone, but no two histories mix.
- A seat that is silent, or that answers and isn't covered, is **excused**. It keeps its tenure and loses its incarnation, so its keeper takes nothing of the new branch until it is seated again. Quorums stay at three.

An excused keeper that returns is installed by the writer like any other. If a takeover comes first, it is no loss, though it is off the branch: it is unproven, its records count for nothing, and it drops them as it stores the new roster.

### Rosters that are known to be old

Three keepers store that a set has been left, so after two rollbacks the third still points onward. But it may have been emptied since, long ago and at no cost. Say that n0, n1 and n2 keep a log, n2 is reinstalled as n2', and health returns to ok. n2' is paused until it is `out`,
so that n3 becomes a home. n0 and n1 are restored from old backups. They seem to be a set with one loss, and no home knows better. Only n2' does, and placement passes over it, as it would if n2' were draining.

The third may also have been rolled back while it was `out`, since health can be ok without it. But health is ok only once every log has left the nodes that are `out`, removed or replaced.
So a roster that names one which had gone by then is **known to be old**. A roster notes the epoch in which each of its sets was chosen, and the epoch lists such nodes' returns until health has been ok again, so this holds after one is back.
A writer makes no move while its keepers tell of a newer epoch than its own. It may not have heard from them, so a keeper also refuses to begin a move onto a node that it knows to have gone since.
If one that was behind has seated such a node all the same, the next writer that finds the set right moves the log to that same set, and health waits for that.
Only the end of a move gives the first set a new date. A writer that has been replaced can begin one, on keepers that missed its replacement, but can't end it.
A move that no seat of its first set has stored, as when a writer that was cut off has stored it only on itself, doesn't make that set old: a takeover goes on from the set's own roster.
Otherwise a takeover asks every member for a newer roster. If none has one, because those that had were removed, it takes a salvage. Health isn't ok without a node that is `out` until the epoch says so.

### Recording a salvage

The roster that a salvage makes says that it is a salvage's, and goes on saying so until the log's user has committed a record of that. So if the salvage fails after step 5, the
ordinary takeover that finishes it records it instead. The roster also lists the log's salvages. Each has a number, which is above its predecessor's and no less than the epoch's count of
accepted losses, so it grows even if the keepers that are left missed the one before. Every salvage begins a [branch](../docs/internals/log.md#branches), which supersedes all that came before.

A catalog shard for which no member has a mark is created again, on its homes, in a generation above all that any member has heard of, and in the branch of a salvage. Every member must have said so twice, in one epoch.
A home that has a mark by then refuses, so a second try can't replace a first that has committed anything.

### Hearing of the real branch

A roster names its last eight branches and eight proposals, and counts the rest. A branch that is too old to be named is taken for an ancestor.

The real branch must be heard of, though. The undone history may have moved the log to nodes that the real one never told of its branch, such as ex-keepers that had yet to retire. So a weak takeover also hears the seats of
the three highest rosters in the branch, one for each node that answered, or every member if there are fewer. One of those three is a real folder's. Usually all three name the same seats.

A keeper of another branch gets back into line in one of three ways:

- A writer installs it, which first drops its mark and records, and gives it a new tenure.
- It finds a roster with a trusted quorum that leaves it out, and retires, whatever its own stamp.
- As a home, it is sent a pointer.

If it has a higher generation than the writer, it refuses the first and the last as a fence would, and the writer takes the log over again. Until a writer has seated it, it gives its mark to no audit.

A later folder may also have the log of a disk that was made after the backup, whose id the catalog has never issued. If that log can be taken over, the disk is listed as `recovered-*`. If every member has answered and too few have it,
its keepers set it aside: it isn't freed, and doesn't count against health.

### Stranded logs

A log is **found stranded** when two looks in a row have heard every node that a salvage would wait for, and show that it needs one. Each keeper of the branch then stores the author and position at which the furthest copy ended.
That is the log's first recovery. The note lasts until the log has a writer again, and a latecomer stops a weak takeover even if it completes the set.
A folder with nothing beyond the note is no latecomer, and nor is [one that was only unmounted](#a-folder-that-was-only-unmounted). A **latecomer** is a folder with more of the log than that note.

### A folder that was only unmounted

A host that starts before its data file system is mounted is replaced by the empty folder, and its real folder later comes back under a third id. That keeps its logs. Tenures are random, so whichever member answers with a replaced seat's tenure
has that seat, and is unproven, like any keeper that may have been rolled back. A takeover that finds a seat replaced asks every member, so it finds that one. After a salvage without it, it is off the branch.

### Changing a move, and retiring late

Until step 4 of [a move](../docs/internals/log.md#moving) the writer may change the destination, unless the move is an [evacuation](../docs/internals/log.md#full-keepers). It adopts (old, new'), where new' may be the old set itself,
stops counting on the seats that only the abandoned set had, and goes on from step 2. This is safe because every
commit so far is on a quorum of the old set. It holds for an inherited joint roster too, whose final roster
may be on a few keepers already: step 5 of the takeover has outranked that on a quorum of the new set.

A keeper that missed its retirement, or whose move was abandoned, retires when a quorum of some single-set
roster, which leaves it out and isn't provisional, reports that it has synced that very roster. It looks for one
once no writer has called on its seat for a few seconds, however often it is fenced meanwhile. Either way, a
keeper never retires for a roster that is lower than its own, that is no higher than the one it was installed
under, or that seats its node in any incarnation: word of a retirement can arrive after the keeper has been brought back.

### Full keepers

**Abandoning.** A writer whose records have been refused for a second **abandons** them: it ends its turn, and its own next takeover stops the prefix at its last commit, provided
that no later generation has touched the roster or the records. Nobody can have seen the rest take effect. Only a writer that has committed START may abandon.

**Leaving out.** If some keeper is short of room, a fence waits for every keeper that is up. A strong takeover then stops the prefix at the first record that so many trusted seats lack, in every set, that no quorum can have had it.
So if all keepers answer as themselves, what is left is on three of them already.

Inherited writes and new logs may use half of a keeper's reserve of 1 MiB. The rest is for fences, rosters and commands.

### Reclaiming a disk

A writer with records waiting pads the calls by which it [tests its keepers](../docs/internals/log.md#who-may-take-a-log) to 9,000 bytes, so one that can send only small packets counts as cut off, whatever the epoch says of it.
It may be a keeper too, with a record that it can't send. So a fence hears it half a second late, by when the other keepers usually suffice.
Silence is counted for the node and not the log, so all of a dead host's disks share one wait. A taker that has waited probes again, in case
a rival has got in first, and then asks the rival. So two takers don't go on fencing each other.

A node that has taken a log over asks the gateway named there to **reclaim** it before it attaches, deletes, rolls back or describes the disk. A gateway that
most keepers answer directly keeps its disk, however long it takes to get the log back. One that is silent loses it to an attach, unless it then answers a ping before the keepers have answered the asking node three times. So does one that they don't answer, but only if they
were answering the asking node all the while, in a third of the time that the gateway had. Otherwise it may be the keepers that are slow, and the gateway is asked again and given twice as long. While a node waits for the
answer on behalf of a client, it gives the log up only to that gateway, and other newcomers wait their turn.

## Objects

### Merging, reading and retaining

Only committed writes ever reach a holder. Write-back is one operation, **merge**: unite the
blocks, drop those that are replaced, and unite the coverage. A block that replaces another takes the lower of
their floors, or it would lose track of what Retain has folded into that one. Of two blocks with the same index and position,
the lower floor is kept, and *discarded* beats *data*, which beats *damaged*. A merge is atomic and durable, and
merges can be repeated or reordered freely. A crash before one is answered may leave the blocks that it carried damaged, and no others.

**Read** names a version `v` and some indices, all of which the inode says hold data. The holder answers
*unknown* without a copy. For each index it serves the newest block at or before `v`, provided that it covers every
position after that block's, up to `v`. If it doesn't, it may have missed a later write, and answers *behind*. A copy that covers
everything up to `v` answers *gone* if it has no such block, if that is discarded, or if a later block has `floor < v`: the reader's inode
is out of date. A holder never answers with zeros.

**Retain** frees what snapshots no longer need. It is for a range of the log, (`after`, `as_of`], and carries a proof from a committed checkpoint: the
*pins* (version, blocks) of the inodes that could need a write in that range. Every block in the range that no pin
sees becomes discarded. On a copy that is behind, a pin sees an older block, which is only kept a while longer.
A discarded block with a successor, both within the copy's version, is then folded into it: the successor
takes the lower floor. One that a pin sees is left, since [a host that rejoins](../docs/internals/objects.md#copies-that-return-after-a-salvage) may bring its write back. With no pins, and born in the range, the whole copy is removed.

### An answer that stops being true

A holder's answer to a merge counts only while it is still true. Say that A has stored a change, and loses that drive while B and C are out of reach. A reports the loss, and the next epoch shows it, as it would a restart.
A gateway that has that epoch forgets A's answer and sends the change again. One that hasn't yet goes on, but then B and C either compare with A when they get the epoch, or have it already and see that the merge is from an older one,
which has the same effect. Health isn't ok until every node has the epoch, and reports made after that say that the comparing has ended. So nothing depends on how soon it comes. The same holds for staged writes.

### What a branch frees

Positions mean nothing across branches, so a checkpoint lists its branch and the 16 before it.

| An object's branch is | The checkpoint proves |
|---|---|
| its own | that whatever it doesn't name up to its position is garbage |
| one that has ended | that whatever it doesn't name is garbage, at any position. So are all staged objects |
| unknown, and the checkpoint names the object | the same |
| unknown otherwise | nothing, since that may be a later branch. An audit asks the disk's writer, and frees the object if the disk is still in the checkpoint's branch |

The first checkpoint of a branch also frees whatever the tail's earlier write-back had stored or torn.

A lost record may have given a clone its hold, or even made its snapshot. So a disk frees no object of an earlier branch, and isn't dead when it is deleted, until its writer has
looked in every shard of the catalog for its clones. After a salvage it looks for the nameless ones too. Those that have no hold then hold all such objects, until they are deleted or flattened.

### A fetch beside writes

A **fetch** names the positions to skip: those that the target covers, less its damaged blocks. Either end may be
written to, or lose its copy, between two chunks, so:

- The source sends every block whose span (floor, position] isn't skipped entirely. If the position itself is
  skipped, the floor is all that matters, and the block may travel as *damaged*.
- Each chunk begins just after the last block sent, since [another copy's evidence](../docs/internals/objects.md#copies-that-return-after-a-salvage) may put a new one before the next.
- At every chunk the source must still cover what it did when reading began, or the fetch starts again.
- The target fills its copy from the chunks, and with the last gains that first coverage less the positions that it skipped.

Stand-ins for a home that is down get only new writes, unless just one home is left up. A node that isn't a
home drops a copy only when each of the three homes has confirmed that very object: in the same epoch as its own, an undamaged copy that
covers at least as much. In the same step as dropping, it checks that its epoch hasn't changed and that its copy
hasn't grown. A home whose copy is damaged is told to fetch those blocks from it, since it may have the last good ones.
Of a [disputed](../docs/internals/objects.md#copies-that-return-after-a-salvage) object, each home must also be shown to have every block.

### Damage that a check has seen

Without `--repair` a check changes no data, so the damage that it finds isn't marked in the store. The holder lists those copies instead, in a file `seen-damage` on the drive that has them. Health isn't ok while it has any, and they count as damaged whenever another
node asks, so no surplus copy is dropped on their word. It reads them again, at up to 4 MiB/s, until each has been mended, overwritten or freed. If there were over 16,384 at a restart, or the file can't be read, it does so with all that drive's copies.
If such a drive comes back when the node has another copy, the damage is marked before the two are united, so that the good blocks are the ones kept.

### Disputed copies

An object is **disputed** if it was born before its disk's last salvage, or if that log's keepers can't say, or it may yet need one. A holder asks them once for each disk and each accepted loss. In a cluster that has accepted none,
it asks only before it drops a copy while three hosts are away or listed as lost. After a restore, the survey disputes the objects in which some home has replaced a block that the disk names.

Say that the disk names version 10, block 7 was written at 4, and A's copy has only a lost record's block from 12, with floor 0.

1. B covers up to 10, and fetches from A. It takes that block for (10, 12] alone, and keeps its own. Both now cover up to 12.
2. B gives A its **evidence**: for each block, the stretches in which nothing was written. A raises its floor to 10, and puts a *discarded* block at 4, so that nothing older shows.
3. A fetches the write at 4 from B. A later audit frees the block from 12.

If B covered only up to 8, a read at 10 would still fail, unless some C has a patch from 8 to 10 with no write to the block. C's evidence raises the floor just as well, whether it comes before B's or after.
So a pin sees through discarded blocks, and Retain spares the block below. The lost records' own blocks stay for as long as a clone may need them.

### Inherited staged writes

Write-back sends staged blocks by reference. The holder moves them into the real object, and empties the staged one, in one commit ([short writes](../docs/internals/store.md#order) may be copied instead);
a node that lacks them is sent the bytes. A writer that inherits pointers reads each block from the staged object, or else from
the real one, on whichever member has that, even one that is draining or marked down. There it must match the **fingerprint** that the pointer has of each block:
after a salvage the pointer may be one that never committed, and a lost write may have had its position. It skips those that a later write in the tail replaces, since a power cut may have torn that write over them on every holder. It serves each as soon as it has it, and makes a checkpoint at once, by reference too. If the inode can't be read, it still fetches them for reads, looking in every object of the slot. If some block can be had
from nowhere, the disk's write-back waits for it. Once an operator has accepted the loss, and every member is sure that it
has no good copy of it, the block is written back as *damaged*: an error to read, until it is overwritten.
The checkpoint lists that write, so that if a host rejoins with the staged object, its audit mends the blocks instead of freeing it (`holder/lost_writes.rs`).
After a branch, so does the audit of a host that had moved them into an older object, if they have the pointer's fingerprints.
A node can say so only while [all its drives serve](../docs/drives.md#when-a-drive-fails).

Each checkpoint carries a **horizon**: the lowest birth that any later record points to, or ever can. A staged object of its branch below a
committed horizon is dead, unless it is listed as lost and the object that it was for is still named.

## Epochs

### Other clusters' files

Two clusters number their disks and logs alike, so a folder's logs and objects are served only beside a stored epoch of their own cluster. Once that has had three hosts, the folder is **labelled** with it, in `cluster-a` and `cluster-b`.
A folder that has data and no identity, or whose identity and label disagree, is refused and left as it is, with `--bootstrap` too. If the identity is gone or damaged, `--rejoin` changes nothing until a `--join` address has answered for
the label's cluster. The store's head and log, and the keeper's manifest, name the cluster too, since `store-*` or `wal*` can be copied by themselves. A folder in which any names another is refused, and the head and the manifest stand in for a label that is lost.
A store with neither an identity nor any label is never served.

### A sole voter

If the sole voter is lost, even to an empty folder under its name, `status` advises a `member remove` of it. Nobody can decide that, so the node that takes the command [forces an epoch](../docs/internals/epochs.md#when-three-voters-are-gone-for-good), though it accepts no loss.
Any member may be the only one to have heard of the voter's last epoch, so each must answer or be named too. That the voter had admitted nobody else is part of the operator's check.
A forced epoch splits the cluster if that check is wrong, so this removal always takes `--yes`.

A founder needs none either, because a cluster that has never had three hosts has no data. If it is rolled back to those days it may make epochs of its own, but they never replace real ones:

- An epoch that has had three hosts is never given up for one that hasn't. The real cluster makes new ones until its number is the higher.
- The first epoch with three hosts completes the cluster's id with its hash. So if the founder finds two new hosts, those three are another cluster, which the real one ignores.

### Which files an era lets in

The keeper's manifest names the node's epoch, and a store's head the epoch in which it last changed. Both are read before their files are opened, so a stray's are left as they are.
A node stores an era before it acts in it, and the logs and each store name it before they change in it. A label is never ahead of the epoch that its node has stored, so no power cut makes a node refuse its own files.

Later files are let in on an operator's word, since they may fill blocks that are errors. A store also names the node that wrote its label, and a forced era lists its survivors.

| Files | Are let in by |
|---|---|
| A whole host that `accept-loss` named, even if the survivors never heard of its era | [`--rejoin`](../docs/recovering.md#restoring-a-whole-cluster) |
| A store of a later epoch of the era that a forced one ended, from any node but a survivor | that `accept-loss` |
| Such a store of an era that the survivors never heard of. A drill on that host leaves the same label | `kelpie drive add` |
| A later store that was being served when the epoch was forced | that `accept-loss`. It is labelled afresh at once |
| Any other later store of a survivor | nothing |

### Disputed epochs

This goes with the four kinds of [evidence for an era](../docs/internals/epochs.md#taking-an-era-on).
The last three don't count for a node that can prove its memory and finds another incarnation of itself in that epoch. The last two don't while a node that the epoch has removed is running, since that may have saved writes.

Without evidence, a node that can't prove its memory **disputes** the epoch. It refuses the calls of those that have it, and takes no operator's word while one of them runs. `status` on both sides names the other.

- The epoch is **outnumbered** if three of its members know nothing of it, fewer than three vouch or are silent, and it lists no new host. Those that have it then count as silent, and stop nobody else.
- Otherwise it is **contested**. The node may itself be on an old folder, so it answers no calls, and its vote needs `confirm-voter`. The nodes that it talks to go and look too.

A later folder may hold a removal that it has only accepted. So five voters, none of them seated, leave a proposal undecided while fewer than three have it and a node that it removes is running, unless that is draining. `status` names both.

A stray is marked down, counts as silent in every round, and stops nobody. A node stops only if three of its own voters are of another history, which two strays can't make them. Its files are kept.
In a cluster of three a stray runs on, refused, until somebody stops it. So do two sides that were each told to accept the loss of the other.

A later epoch that gives nothing up costs no write, but a host that took it after the era had ended would become a stray. So unless three vouch, a rebooted host leaves it while three of its voters call it undone, are silent, or have accepted an era.
A voter that has accepted an era leaves it too, unless a voter has it that has run ever since that round.

Format 9 had no eras, and skipped a million numbers or more after a restore by files. Each such gap converts to an era, so its strays stay refused.

### What goes into an epoch

Nodes send voters **wishes** (their own entry, or an operator's order) and **reports** (whom they suspect), and
repeat them until the epoch makes them needless. Each names the epoch that its sender had, and is void if its subject
has changed since, so late or repeated ones do nothing. Announcements are gathered for 2 ms per member.

A prepare or an accept gets 4 s. If it then lacks only voters who say that they are still saving, it is repeated with the same ballot, which needs no new sync, and the
other voters don't compete meanwhile. So a slow drive is gone round where that is possible, and otherwise waited for, until an operator gives that voter up.

### Forcing an epoch

Agreement stays halted until an operator accepts the loss, naming the lost nodes. The node that takes the command
calls every member and catches up with the newest. It refuses if a named node answers, or if the voters could still
decide once some that weren't named answered. Otherwise it removes the named nodes, seats voters from those that
answered, and starts an [era](../docs/internals/epochs.md#eras). The epoch's number is 1,000 higher, since logs may name epochs that the lost voters decided unheard.
If a member that answers has a later era, which the lost voters can no longer vouch for, the node takes that on first.
Two nodes may take the command at once, so the survivor with the lowest id chooses: it takes on the first forced epoch that it is sent, and the other command is superseded.

## Reservations

### Losing the log with a write under way

A node may lose the log with a write under way, as when it was paused. The log keeps the number of the last write that came through each part. So when the node has the log again, it answers the
writes that got in, and makes the others again, in their order. No write of the other node's can have come between, since that would have ended this part.
