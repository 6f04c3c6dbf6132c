# Recovery is pushed by whoever has the data

**Problem.** After any sequence of epochs, each object must reach its three homes, with no scan, no storm, and no copy
dropped too soon.

**Options,** both only reasoned about before building the second.

1. *New holders pull from former holders.* A node must then know which of the 262,144 partitions it has gained, which takes a
   placement look-up for each of them at every epoch (about 0.26 s at 600 hosts), and must know every former holder, which
   takes the history of epochs and a rule for when to forget it.
2. *Whoever has a copy is responsible for it.* A node looks only at the partitions that it has copies in, about 1,300 at
   full size. No history is needed, and a patch left with any node finds its way home by the same rule.

**Choice.** The second. The source offers its list, but the receiver does the fetching, one object at a time under a claim, so
two sources don't send the same bytes.

This made two rules of the starting design needless. Holders don't refuse write-back aimed at an older holder set: they take
it and doubt the partition. And a gateway that can't reach one holder needs no relay to write: the next node in order takes a patch.

**What it gives up.** If all three copies of an object are lost, nobody is left to notice, and `health` can say `ok`.
`kelpie check` reads the inodes and does notice.
