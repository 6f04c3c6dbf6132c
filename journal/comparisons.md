# What the comparisons taught us about comparing

[smooth-load.md](smooth-load.md) has the last on that load. These are the others, all with `scripts/compare` on 32-core AMD VMs, a different one each time.
Figures are medians of three runs, with the worst in brackets.

| Commit | Its VM | Freeze: p99.9 before, ms | p99.9 after | 4 KiB mix, a second | Mixed sizes | Sequential write, MiB/s | One disk, a second |
|---|---|--:|--:|--:|--:|--:|--:|
| `e2bbd24` | quiet in its turns | 291 (837) | 62 (63) | 64,590 | 13,520 | 272 (191) | 9,198 |
| `baseline`, at half the length | the same, busier | 58 (78) | 58 (62) | 50,410 | 15,440 | 122 (105) | 8,774 |
| Ceph | the same, busier | 3,156 (12,110) | 47,940 | 9,301 | 9,537 | 272 (135) | |
| `6611231` | starved of CPU | 434 (520) | 472 (1,867) | 35,400 | 12,040 | 328 (244) | 6,025 |
| `6cd0336`, `--scale 0.8` | quiet | 60 (101) | 25 (27) | | | 342 (322) | |
| `baseline`, the same | the same | 64 (165) | 50 (60) | | | 165 (116) | |
| `3d0779b` | A: busy, with a slow drive | 64 (570) | 756 (759) | 60,360 | 13,370 | 168 (161) | 9,782 |
| `baseline` | A | 235 (1,212) | 135 (138) | 60,720 | 12,890 | 178 (145) | 8,643 |
| Ceph | A | 3,580 (6,156) | 43,710 | 9,759 | 9,986 | 226 (176) | |
| `6cd0336` | Q: quiet | 15 (16) | 21 (22) | 65,350 | 20,190 | 548 (515) | 10,830 |
| `40af3c9` | Q | 21 (22) | 30 (37) | 65,580 | 18,940 | 543 (471) | 9,643 |
| `212b4b2`, four runs of two rows | quiet | 19 (50) | 20 (25) | | | | 10,550 |
| `6cd0336`, the same | the same | 16 (35) | 28 (88) | | | | 10,780 |

**The VM matters more than the commit.** The same code's p99.9 after a freeze has been 30 ms on one and 756 on the next, and its sequential writes 543 and 168 MiB/s.
Only turns taken on one VM can be compared, and even there a slow spell can fall on one side.

On A a write and flush at depth 1 took 0.75 ms, against the baseline's 0.61 and Ceph's 2.67.

**A slowing that wasn't confirmed.** On Q all three runs of `40af3c9` had a worse tail and a slower hot disk than all three of `6cd0336`, from before the tree was tidied. Reading the
difference showed no cause. On another VM, with the newer commit going first and no other rows before the freeze, the ranges overlapped and the tail after the freeze came out the other way round.

**A wrong guess.** We took `e2bbd24`'s 291 ms for our own doing, found [two real causes of stalls](small-writes.md#the-stalls-with-no-fault), and expected that to be the end of them.
Waits of nearly a second came back at `3d0779b`. We had nothing that could tell the machine's stalls from ours, and should have had from the start. `scripts/drive-stalls` is that.

**And another.** We then blamed the machine, and that was at most half right. A drive that is merely slow [gives the same waits](recovery-pacing.md#a-drive-with-nothing-to-spare), because repair didn't give way on it.
