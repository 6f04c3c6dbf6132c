# One judge of whether data is lost

## The problem

The survey, `check`, removals and the holders each had their own test of "lost", and each gave false alarms: for [torn write-back](bugs/1581-damage-in-every-copy-after-a-power-cut.md), [slow write-back](bugs/1583-slow-write-back-is-called-a-loss.md),
[blocks that a patch has](bugs/204-last-copies-of-replaced-blocks.md) and [rightly freed ones](bugs/1705-a-deleted-parent-has-last-copies.md). An alarm advises overwriting or deleting, so a false one can cost data.

## What was chosen

`Objects::judge_loss` takes the blocks that a checkpoint's inodes name in one object, and asks the nodes which of them they can't serve.

| Answer | When | The survey | `check` | A removal |
|---|---|---|---|---|
| none | Some node serves each, or [several pieces do](bugs/2420-blocks-in-pieces-are-called-lost.md) | sound, once one home serves all | good or degraded | safe |
| unknown | A drive is out of service | "lost or out of reach" | counted, with no bytes named | last copies |
| unknown | Damage may yet be mended | unfinished | the same | last copies, if every copy has it |
| unknown | A node is silent or loading, or later records may have replaced the block | unfinished | the same, or unchecked | unexamined |
| gone | Every node lacks one | "lost or out of reach" | names the bytes | last copies |

Each caller still begins with a quick pass by coverage, since asking by blocks reads maps. An inode page is needed whole, and `Inspection::loss` gives the same answers for it.
A holder has no inodes, so it asks its node whether the same pins see its damage before it calls that beyond repair.

The call that asks by blocks existed already, so no format changed. Freeing torn blocks at once would have ended the first alarm too, but a clone that only the lost end of the log knew of may need them.

## What went wrong

At first every unknown left the survey unfinished. Two older tests then showed that three dead drives, and a disk with no log, were no longer named as lost. Both are known states and not silences, so they are told apart.
