# A stand-in's copy serves reads

**The problem.** With one holder dead, write-back sends the third copy to a stand-in, which has only the new blocks: a patch. A holder served reads only from a copy that
covered the log from its start. Outside testing destroyed the other two holders, and the write couldn't be read, although it had lost only two of its three copies.
The model had passed, because it allowed two losses in all, and this takes three: the first is a holder that the write never had.

**The rule.** A copy serves a block if it has missed nothing between that block's position and the version asked for. That needs nothing new on the drive or the wire.
Three rules were put to the model, in its scenario `one_copy`:

| A copy serves a block if it covers | Result |
|---|---|
| everything up to the version, as before | breaks the new property, that a copy which missed nothing since a write serves it |
| the version itself | serves a stale block, across a gap |
| everything from the block to the version | safe, in 1,632,315 states, and in the other quick scenarios |

**Only thought about.**

- Giving a stand-in the whole object before it counts. A 4 KiB write would then copy 4 MiB, on every object that the dead host had, just when guests need the bandwidth.
- Keeping each block's position in the inode. A block could then be proved current across a gap, which now takes the stand-in that filled the gap. It would make inodes about a hundred times larger.
  A gap that nobody can fill means that some later write has lost all three of its holders, and nobody can tell which block that was for.
- Letting a patch claim the positions that nothing needs any more, and so become whole. A reader with an old inode could then be served an older block.

**What else had to change.** Such an object is a patch for good, and three things took that for a fault that would pass.

- Health counted every patch, so it stayed degraded even after `dismiss-loss`. Homes that agree on a patch now stop counting it; the survey decides whether anything is lost.
- The survey and `check` compared versions, and so would have called the object lost until its *surviving* blocks were overwritten too. They now ask block by block.
- The runbook said to zero the object's whole 4 MiB, which would have destroyed the survivors. `check` now gives the lost bytes.

**A wrong guess.** The first list of lost bytes took in what snapshots had lost. A test then showed a block in it that the disk had since written again, and that an operator would have zeroed. It now lists only the live disk's.
