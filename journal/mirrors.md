# Keeping a copy at a second site whole

## The problem

A mirror must always be one whole snapshot, whichever side is killed, and nobody may write it by mistake. A transfer takes many writes, so something must hide them until the last.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Write an ordinary disk, and snapshot it after each transfer | Whoever boots the disk itself after a failure gets a mixture. Any write spoils all later copies, unnoticed |
| The same, under a reservation | A failover is `attach --force`, which is the very command that people run without thinking, and it gets the mixture |
| Fill a clone each time, and rename it | There is no rename, and the chain of clones would grow by one a minute |
| A state in the disk's log | One more field in a checkpoint, and one more record |

## The rules

They are in `inode/src/mirror.rs`. A transfer announces the name of its snapshot. Only a transfer that opens that name may write, and only that snapshot may be taken. Another announcement, a rollback, a promotion or a branch ends it.
Those commands cut the sender off and don't wait for it to leave, as they would for any other client. Otherwise a dead first site or gateway would hold up the failover.

- **A promotion supersedes every ticket.** In the first draft it superseded only rollbacks. A paused sender could then have taken its snapshot of the promoted disk, under a name that claims other contents. We found that by reading.
- **A transfer rolls back only after a failed one.** Doing so every time is simpler, but writes after a rollback go to new objects, and nothing merges those. A slot would have gained a layer a minute.
- **Zeros are written.** The first draft shared the restore's code, which leaves out blocks of zeros. On a mirror that would have kept the old data. We found that by reading too, and the test now has such a block.

## Checks

`mirrors::` in the inode's tests goes through every interleaving of two senders with a promotion or a lost write, on the shipping `vet` and `apply`. It has no gateways, and the seeded swarm has no mirrors.
On real processes, a link stalls after 9 MiB of a transfer. Then another transfer overtakes it, or its gateway is killed and the disk is promoted. A guest also mounts a promoted copy of a file system that was in use, with the first cluster gone.

## Left out

- The way back sends everything once. Both sites still have their last common snapshot, but a promoted disk's snapshots can be deleted and made again, so a name no longer proves its contents.
- A first transfer doesn't resume, and nothing is compressed.
