# The time limit of a request that has to queue

**The problem.** Two promises pull against each other: a request fails only after 25 s, and none waits over 30 s. The gateway timed a request
from when it got it, and a front end hands over only about 8 MiB at once. In an outage the rest got their turn as the first failed, and waited
25 s more. The audit saw it over vhost-user at depth 384: in an outage of 39 s, 225 of 1,152 requests waited to its end. It didn't see it over NBD,
but a test on a paused clock did. There one write of 32 MiB took 125 s, since its pieces went on after the first had failed.

**Options.**

- *Fail the whole queue when the first request times out* (thought about only). One that came a moment ago would fail early.
- *Hand everything to the gateway* (thought about only). Memory would be the guest's to choose.
- *Find out when each request came* (built). A vhost-user session looks at its rings once a second. An NBD connection that has been stuck for a
  second reads ahead into a second allowance, and notes the time. A request that queued through a timeout then gets what is left of its 25 s, to within a second.

The timeout is a condition because a queue can also be due to the operator's limits on a disk, and that is no reason to fail.

**A wrong guess that found a bug.** Two of four audits still failed, always on one ring of several. We blamed the rings' strict turns, by which one ring's new requests
get the room that another's old ones wait for. That is real, and a test shows it, so requests that have been seen waiting now go first. But then six of ten audits failed.
A log of each request taken showed that the guest had begun to migrate, which stops its rings one by one, and nothing may be taken from a stopped ring. The audit had gone on
counting what was left there as waiting for the node. It now stops that clock when it asks for the ring to stop, and checks that all that was taken has been answered.

**A review found three more faults,** by reading. The limit was fixed when a request was taken, so one that got its turn just before the first timeout escaped it. Its own errors
counted as timeouts, so on a throttled disk they could have gone on for ever. And a connection that gave way in the middle of what it had read ahead seemed to have caught up, which
reopened [the dead client's backlog](nbd-backlog.md). Each now has a test.

**And the next outside check a fourth.** When an outage lifted for 50 ms, the running requests succeeded, none timed out, and 1,673 of 2,000 waited 45 s. On a disk with no limits,
three seconds without a success now count as an outage too.

**The audit of 212b4b2 found a fifth,** which was older than all this. A vhost-user guest whose disk couldn't be attached yet waited for as long as the outage lasted, 149 s in one probe. We had
chosen that, since a guest survives waiting better than errors, but it breaks the promise. Its requests now fail one by one when they are due, and the attach goes on trying.

That left a guest that reconnects in an outage. Its session first looked the disk up in the catalog, so QEMU wasn't even greeted. But only two answers depend on the disk.
Whether it is read-only follows from its name. Its size is in the config space, which QEMU reads when it starts and when it is sent a notice, and not when it reconnects.
So the size is now looked up only when it is asked for, and a notice is still sent only once the disk is attached. Remembering the size from the last life (thought about only) could
tell a guest an old one. On five real processes with three paused for 45 s, a reconnected guest's read failed after 26.0 to 26.7 s in six runs of six (one had four paused), and in two outages of 15 s it succeeded.
A node that starts on an empty folder during the outage still greeted nobody, since it served only once it had been admitted: that guest waited 44 s. Its front ends now start before it joins.

**The price.** Nothing while requests flow, but a timer on a connection that is full. A stuck connection may hold twice the memory.

**What it didn't cover.** Over NBD, whatever a client had queued beyond both allowances was timed from when there is room to read it. We wrote that this was 16 MiB, but only 256 requests run
at once: at 3d0779b, 2,000 writes of 4 KiB all failed within 26 s, and of 3,000, 740 waited up to 51 s. At 0e18636, of 6,000 in an outage of 90 s, 1,510 waited about 76 s.
We concluded that a node can't time what it hasn't received, and called it a limit. [It can](deep-queues.md).

**Limits that change.** Once requests kept their order while throttled, a write that slept under an old limit held later ones up, for 199 s after the limit was cleared in one probe.
A change of limits now lets go all that are waiting, within a second, and forgets what they owed.
