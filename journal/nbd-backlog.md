# Writes that a dead NBD client left queued

From 0.4.0 a URL has [one connection at a time](bugs/2480-closed-write-through-a-proxy.md), since no evidence gets through a proxy. Of all that follows, only the challenge is left, for migrations. The rest is in c533d1cd.

**The problem.** A connection that has used its allowance stops reading, so it can't see its client hang up. If the client carried on over
another connection to the same node, its new writes started at once and the old ones after them, on top. Found by reading the code. On three real nodes over TCP, with two
paused while one client queued 540 writes and closed and another wrote one of those blocks, the answered write was lost in 3 trials of 3.

It took three designs. The first two guessed *when* a queue was dangerous, and each outside check found another time.

## Tried, and removed

The code of both is in d91a50b, and went in 85860f4.

1. *A new connection waits* for any saturated one to close, catch up, or send two replies 250 ms apart. That kept the write in 3 trials of 3. But a connection that was open already
   didn't wait, and at 3d0779b lost answered writes in 7 cases of 8.
2. *A connection that has been stuck for a second challenges its client:* one byte of its next reply, 250 ms, and another, which fails if the first drew a reset.
   At 212b4b2, 11 of 230 probes still lost writes: 7 behind one write of 32 MiB, which has no reply to challenge with, and 4 in outages of half a second.

**The wrong guess behind both** was that it takes a stall. Once the audit had a scenario for this, `desertion`, it failed d91a50b on 12 seeds of 12, in 54 of 498 desertions, and 29 of those
had no fault at all. We had also thought only of writes. Most failures were a *read* that showed an abandoned write not to have happened, which then did.

## Kept: ask only when it matters, and accept only proof

A queued write is dangerous exactly when a request for the same bytes has overtaken it. So connections to one disk tell each other what they start, and an overtaken
write waits for evidence that its client was there afterwards (`nbd/src/overtaking.rs`). Over a Unix socket the kernel knows. Over TCP, a connection that is keeping up would have seen
the end of its stream (or [so we thought](#taking-the-clocks-out)). One that is behind needs the client to acknowledge a byte, which a closed socket never does. If there is no reply to send, it sends the start of the
next one, which is always the same magic number. The gateway had the same hole further in: a read could pass a write that was being staged, or waiting for room. Now it waits.

**Thought about only.**

- *Have the newer request wait.* Two saturated connections would wait for each other.
- *A timer instead of the acknowledgment.* At 250 ms, jobs that write the same blocks would crawl, and a silent host would pass.
- *Skip the overtaken blocks.* A live client's later write looks the same, and must win.
- *TCP's urgent byte* as an invisible challenge. A second one, or a middlebox, turns it into data.

**The price.** fio on five nodes in memory, 4 s a run, on a busy machine; thousands of requests a second, old and new in turn:

| Connections × depth, all on the same blocks | Before | After |
|---|---|---|
| 1 × 16, 4 KiB, skewed | 26.2, 28.9, 29.5 | 24.3, 28.9, 29.9 |
| 4 × 16, 4 KiB, skewed | 36.1, 38.8, 42.3 | 31.2, 40.8, 32.4 |
| 4 × 400, 4 KiB, within 1 MiB | 43.4, 55.7, 55.6 | 46.1, 55.4, 48.3 |
| 4 × 16, 1 MiB | 0.38, 0.35, 0.41 | 0.34, 0.35, 0.36 |

So one connection pays nothing that shows, and overlapping ones perhaps a tenth. A long write is taken in whole before its client is challenged, which
may overdraw [the memory](nbd-memory.md) by 32 MiB, on four connections at a time. If that can't be done in 250 ms, the client is challenged in mid-write.
Those runs came before the review's fixes below.

**A review reproduced four faults in it,** each of which now has a test. Four clients that stalled with the overdrafts hung a fifth for ever. In an outage the same cause made writes wait 75 s.
A gateway that was late by less than 10 ms took a dead write for a new one, so much unread data now makes a connection suspect at once. And requests behind a throttled write timed out
on a healthy disk. It also found that the tests missed 10 of its 12 mutations, and added tests for seven. Two older tests were dropped, with its agreement: they had a *live* client, and required that a newcomer wait for it.

**Then the audit failed it,** in 2 trials of 52: the rest of a 32 MiB write landed on top. Its pieces had been let through in good time, but the set that runs them gives way after
two staged ones, so they reached the gateway two a turn, and another connection passed them. We had seen that possibility when writing it, and judged it too narrow. A probe of that shape lost writes in 14 of 600 tries, and in none of 600 with 3c06991,
which begins them all in one turn. Looking for that bug showed another, by reading: an acknowledgment can be sent 40 ms after the byte came, when the client is already dead. So requests now give way to a write that is waiting.

The dead-client test also failed once, with all tests in one process on a loaded machine, and not in 72 more contended runs. We infer that a program which another test was starting held the socket open. The test now waits for that.

**Two doubts that we wrote down and left** were a challenge that goes out after its right of way has ended, and a long write that is overtaken until the magic number runs out. The next audit hit the second at once: over TLS,
four clients with 32 MiB writes to the same bytes got errors in 8 rounds of 8. Now the last two bytes are kept for a write that is whole, and right of way begins with the challenge. That load then passed 32 rounds of 32.

**What it can't cover.** A proxy acknowledges for its client, so it counts as the client until it closes too. The first design gave a new connection 250 ms of cover against that, which is lost.

**Mistakes on the way.** The very first test passed on the old code: the end of the stream came straight after the queued write, and was
read before that write had begun. And the gateway's queue woke its waiters only if it still held a write, so the first read to wait there slept for 25 s; its test caught that.

## What reservations made needless: nothing, for bare names

A [reserved export](reservations.md) has one connection at a time, so it uses none of this. We tried taking each part out for bare names too, and ran the 21 tests of it:

| Taken out | Tests that failed |
|---|--:|
| All of it | 10 |
| Challenging a connection that has stood still | 3 |
| Suspecting a connection with much unread | 1 |
| The right of way of a write that awaits its evidence | 1 |
| Noticing that the node's own thread was away for 10 ms | 0 |

Tools that open several connections by name are still promised what they were. The code can go when that promise does, as where a node serves only reserved exports.

## Taking the clocks out

Three parts of this still went by time, and each let a dead client's write land. Two did so in a test, and the third was found by reading.

- **A connection that had kept up was trusted,** on the guess that its end would have come by then. A write that the network holds up beats that. Now every overtaken write over TCP needs an acknowledged byte. So the guesses
  about much unread data and a thread that was away are gone.
- **A vhost-user guest or an export was kept clear only of a queue that had stood still for a second.** Now the gateway counts such clients, and each new one overtakes all bytes on every NBD connection.
- **A request gave way to a waiting write for only 500 ms,** and an acknowledgment that came later still counted. Now the wait begins again. There are only four bytes to send early, so a write that this happened to twice,
  with no reply in between, [failed after 25 s](#when-the-challenges-run-out).

The price, with `examples/null.rs` at `opt-level` 1 and four fio jobs of 4 KiB writes; thousands a second, 2 s a run, old and new in turn, at a load average of 110:

| Depth of each job | Blocks | Before | After |
|---|---|---|---|
| 1 | 1 GiB | 44, 48 | 42, 54 |
| 16 | 1 GiB | 268, 269 | 269, 232 |
| 1 | the same 1 MiB | 46, 51 | 35, 43 |
| 16 | the same 1 MiB | 197, 163 | 90, 87 |

So connections that keep writing the same blocks lose up to half of the front end's speed. A single connection, and so any reserved disk, is never overtaken.

## When the challenges run out

A live client whose acknowledgments took a second had its write overtaken after both challenges, and nothing was left to ask with. It got an error, with no fault anywhere.

Now the last challenge keeps its right of way until the write starts or fails. So that a silent host can't hold others up that way, it is sent only once the client has acknowledged all that went before.
The write then succeeds with acknowledgments that take 1, 4 and 10 s, and a client that acknowledges nothing still delays others by 500 ms, once. Only one that goes silent between the two can
hold up requests for its own bytes, for under 25 s.

A vhost-user guest or an export has no lane, and can't give way. One that first used the disk during the last challenge still failed the write, so now it [waits to begin](bugs/79-write-fails-in-last-challenge.md).
