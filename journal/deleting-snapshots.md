# Deleting a snapshot costs what changed

**Problem.** A Retain had to carry the pins of every inode, so a deletion read every snapshot's version of each page, and sent a mask for each snapshot with each object.
Deleting one of 100 snapshots of 12.5 GiB, taken 500 writes apart, sent 23 MB.

**Choice.** A Retain judges only a range of the log (6f76830), and each inode knows its place in the tree of snapshots (95c4918). [docs/objects.md](../docs/internals/objects.md#deleting-a-snapshot) has the rule.
It is the idea of ZFS's birth times. The same deletion sent 1.4 and 4.3 MB in two runs, with audits' traffic making either uncertain by a megabyte or more. The exact counts are in
`crates/disk/inode/tests/inode/costs.rs`: on 16 TiB with 10,000 snapshots, deleting one that differs by a block reads six pages and directories, and sends five proofs with one pin between them.

**Only thought through.**

- *A range with no pins*, saying that no snapshot lies in it. That frees overwritten blocks, but not those that a rolled-back or frozen disk drops from an object that takes no more writes.
- *Asking the next snapshot by position.* That is wrong. Roll back to Mon, take Wed, and delete Mon: Wed needs Mon's blocks, and Tue, which is next, may have overwritten them.
  Hence the tree, and the rule that children inherit a deleted snapshot's place in it.

**The model** explores every range over every history of eight records, with branches: 575,557 states. It fails without that rule, and without either half of the lower bound. At first it passed when a copy
was wrongly *removed*, since an empty copy gives no wrong answer and others were assumed to exist. It has a property for that now.

**Left.** A holder's audit still looks through the list of snapshots in memory for each page that it asks about, though it reads only the versions that differ.
`kelpie check` asks every snapshot about an object that has lost some of its blocks.
