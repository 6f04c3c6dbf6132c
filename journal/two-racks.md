# Two racks

**The problem.** Outside testing lost one of two racks. 17 of 24 disks stopped, and `accept-loss` then lost saved writes. Nothing had warned of it.

**Why disks stop.** Five keepers over two racks put three in one, and no placement can do better. Objects already had a copy in each rack. So this is warned of: a rack is critical
if some log could have fewer than three keepers outside it, or if fewer than three voters are. A test checks that against real placement for all 256 layouts of up to four racks of up to three hosts.
It caught the first formula, which counted the other racks at two hosts each, and so blamed a small rack beside a large one.
A cluster with no rack labels makes no claim about racks, and gets no warning.

**Why writes were lost.** An append goes to the three fastest keepers, and those tend to be in the gateway's rack. In the simulator, with six hosts and the far rack 0.2 ms slower, the first disk that was read after `accept-loss` had gone back a write.

**Chosen.** If the three fastest share a rack, the best keeper elsewhere takes the third place, unless it is slow enough to count as late. In the same test all 24 disks then kept every write. It costs such a
disk the round trip to the other rack. With three proper racks no three keepers share one, and nothing changes.

It is a preference, and promises nothing: a hedged append may still commit within one rack, and after the loss nobody can prove that none did. So the disks still stop, and `accept-loss` still lists them.

**Only thought about.** Requiring every commit to span two racks. That would make the loss provably harmless, but every disk would then stop when *either* rack is cut off, where now about half go on.
