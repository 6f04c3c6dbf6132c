# Broken links between nodes that are up

**The problem.** On 600 nodes, one machine lost its links to six others for good. Nobody was down, so nothing was placed elsewhere, and
10 keeper seats and some 250 partitions waited until the machine was destroyed. Three callers had each grown their own way of
trying a relay. Recovery, moves, `status` and `check` had none.

**Chosen:** one mechanism in `peers/src/detours.rs`, below every caller ([the rules](../docs/internals/epochs.md#broken-links)). A healthy call
pays a look in an empty map. The three special cases went. One that came later stays: asking a
resting gateway to reclaim its disk can't wait for a search, since silence loses it the disk.

Only thought about: marking one end down, which would re-copy a healthy host for one bad link; and relaying renewals like any other call,
which would let a gateway that is cut off from its keepers keep its disks. A keeper behind a relay does get a copy of each renewal, whose
consent is ignored. Without it, it would take the log for an orphan, and the writer would never hear that it had restarted.

**What went wrong on the way**, all in the simulator:

- A node that was starting refused the first ping at once, and answered the relayed one 2 s later. That made detours in a
  healthy cluster. Now a last direct ping decides.
- A call that had gone down the broken link was waited for while pings were answered, and the pings had begun to take the relay.
  An attach hung for its whole 25 s. Pings for a call now go the way that it went.
- With one lasting cut in 15% of the random seeds, 4 of 3,000 never became healthy. Each had three keepers or voters, one destroyed,
  and the cut between the other two. We called that a limit, and had the nemesis mend the cut. It was a bug, and [is fixed](lost-messages.md).

**A new address while agreement is halted** uses the same search: the address where membership last met the node is tried before a relay.
We didn't simply prefer that address, because a copy of a folder that is started by mistake is met too, just before it is refused.

## Health that flickered

`ok` needs every partition compared, so any needless doubt anywhere shows. Reading the code gave two sources that need no fault.
Write-back passed over a holder after 250 ms; it now waits 3 s unless somebody is waiting for it. And the scrubber's spot check, on finding a home
behind, slept 2 s and then raised a doubt without asking again, though write-back in flight was the usual reason. It now asks four times.
Each has a test in `sim/tests/sim/links.rs`. How much each added on the large cluster is not known. A node that takes over 1.5 s to
report, or a keeper whose renewals are 2.5 s late, still makes health degraded, as it should.

## A refusal that waited for a detour

When a change to the catalog shifted the simulator's timing, seed 3763 failed: a second attach, across a broken link from a resting gateway, gave up before it was refused. Only a gateway that
was taking its own disk back asked the writer by way of other nodes; a newcomer waited for a detour to be found. In a scripted test of eight seeds that took 7 to 11 s. Now both ask at once, and it takes 0.75 s.
The price is one more call, of up to 0.2 s, for each try while a dead writer's lease runs out.

## Marks that were taken for facts

Four bugs had one root: a mark in the epoch, which is a majority's view of a node, was taken to say what one caller could reach. A sick gateway was barred from its log ([2871](bugs/2871-a-relayed-gateway-loses-its-disks-when-marked-sick.md)), a node that was down was no relay ([2873](bugs/2873-a-gateway-misses-its-only-relays-return.md)) and got no detour ([2874](bugs/2874-a-last-holder-is-marked-down-for-two-links.md)),
and one that was up was believed to get data ([2405](bugs/2405-partly-cut-off-gateway-keeps-its-disk.md)). In each the caller now tries, with the same large echo. The marks only decide how hard.

Only thought about: searching for every node that is down, which would make the commonest fault, one dead host, cost every caller for minutes; and searching only while a guest's request is stalled, which needs a hook in each path that can stall.

One run on five real nodes in network namespaces, with a debug build, checked every read of three guests at one gateway. They made about 200 requests a second each, 70% of them durable writes. None got an error or a wrong block.

| Fault, one after another | Longest wait, s |
|---|--:|
| Three of the gateway's four links lose packets of over 1,000 bytes, for 45 s. It is marked down as sick. | 5.8 |
| Its only relay is killed for 6 s. | 7.4 |
| The links are mended, the gateway is paused, and a disk is attached elsewhere by force. | 3.8 |
