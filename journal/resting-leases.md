# Idle disks give up their leases

**The problem.** With 40,000 disks attached and nearly idle, 600 nodes on one machine collapsed into I/O errors, and so did 360 on 60
small machines ([scale](scale.md)). Every disk renewed its lease on five keepers every 0.7 s, whether or not anybody read it.

Reading the code for what an overloaded node does *more* of turned up four things:

1. A writer whose renewals came back late gave up its turn after three rounds, and began takeovers. Those need faster answers than
   a renewal does, so they failed too.
2. A takeover that heard from no keeper concluded that the log might have moved, and asked every node in the cluster. So did a read
   that no holder had answered. On 600 nodes that is 600 calls, and up to 600 handshakes, for each waiting disk or read, again and again.
3. Write-back passed over a holder after 250 ms of silence even when nobody was waiting, which left patches for recovery.
4. Every idle connection sent a TCP keepalive every 4 s, from both ends.

**What was built.**

- A writer rests when idle, and appends carry renewals (both have [since gone](reads-without-leases.md), with leases). In the simulator, a gateway with 40
  idle disks on 12 nodes sent 159 KB of control messages in 10 s, against 49 KB with none attached. A test now holds the two close.
- A writer keeps its turn for as long as a majority answers at all, however late.
- Everybody is asked only if most of those asked so far have answered, and a node has at most four such searches under way. With a
  round trip of 1.4 s, a gateway's control traffic was 1.48 times the healthy figure, and is now 1.11.
- Write-back waits 3 s for a silent holder unless the disk is short of memory or somebody wants the checkpoint.
- Keepalives begin after 30 s, by when a living caller has closed the connection.

**The price.** The first read after a few idle seconds takes one more round trip. And a lease no longer shows that a disk is in
use, so whoever takes a log over must ask its gateway. That closed an older hole as well: a gateway that was between two turns as
the writer could lose its disk to a second attach. A DETACH record spares the question when the client has left.

**Only thought about.** One lease for each pair of nodes would shrink the messages but not their number, since a gateway's 67 disks
already have some 260 different keepers. Renewing by datagram would save the connections, but not the wake-ups.

**Found on the way.** A gateway that had just been cut off from its keepers still answered "in use" until its old lease ran out, so
the first attach elsewhere was refused. It now has to get a new lease first.

**Found in review.** Each was found by reading, and then shown by a scripted test before it was fixed.

- If only the link between a resting gateway and a newcomer was cut, the newcomer got the disk. Its question went round by a third
  node but waited only 200 ms, and the gateway's request for the log went round only after 2.5 s. Both now go round at once when
  the direct way fails, by three nodes.
- Several newcomers after a dead gateway took the log from each other, none keeping it for long enough to give up on the gateway,
  and all failed. Now the first keeps it.
- A deaf gateway whose guest woke it early in a rest added a new lease to the last, and a takeover took 5.3 s. Making it be heard
  first for 3 s of the rest wasn't enough (6.4 s), because a newcomer may be a second late in looking again. It is now 5 s.

Half the simulator's seeds now have lulls, in which faults, commands and attaches are aimed at resting disks.
