# A read takes the first good copy

## The problem

Five routines each looked for a copy in their own way, and each waited for some silent host. Outside tests turned that into I/O errors with every copy safe: bugs [4400](bugs/4400-reads-fail-while-data-moves.md), [4401](bugs/4401-slow-drive-fails-a-moved-disks-reads.md) and [4402](bugs/4402-read-waits-for-a-hung-drive-beside-pieces.md).

A read names its version, and its blocks have checksums. So whom it asks, and in what order, can't make its answer wrong, and no model had to change. Only the conclusion that *nobody* has a block needs every answer, and that rule is as it was.

## What was built

- **One read, which gains sources.** The search adds each node that names a copy to the read that is already under way. So a late holder isn't asked twice, and its answer still counts.
- **The search begins when the read stalls:** some node has refused it, and the rest are late.
- **A turn at asking everybody ends once most have answered,** and the rest have had four times as long. It is there to bound messages, and a silent node costs none.
- **`Turns`** serves the other routines, whose calls aren't reads. Attempts run one at a time, but none waits over 100 ms for its turn.

## Options that were weighed

None of these was built, so there are no figures for them.

| Option | Why not |
|---|---|
| Search whenever all three holders are late | In overload that is every read, and the holders have the data. For the same reason, a search doesn't widen while two copies that it knows of are late. |
| Read from every node that names a copy, at once | It would fetch a moving disk's long reads three times over. |
| Ask the remembered node before the holders | It would save three round trips. But a former holder gets no write-back, and the hint would have to be unlearnt object by object. |
| Share the queue with the logs' searches | A fair semaphore refuses whoever won't wait while anybody is waiting, so reads would have starved takeovers. Reads have four turns of their own. |
| Have every search wait for its turn | A read that a checkpoint has overtaken is told that its version is gone, and needs only the newer inode. Those searches still skip the queue. |

## What is left

A read that a checkpoint has overtaken makes a search that finds nothing, and so hears everybody out before it tries the newer inode. Beside a silent host that takes 500 ms, and beside a hung drive 3 s. That was only read. The gateway could end the search when its checkpoint changes.
