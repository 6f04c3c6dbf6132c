# Bug 48: one keeper whose syncs take 1.1 s stops every takeover that needs it

Status: fixed.

## How it showed

After a power cut on five hosts, no disk opened while one drive was slow, though every node was `up`. On three hosts a closed disk couldn't be opened again, with health `ok`.
A first fix raised the limit to 8 s, which moved the trouble to syncs of 5 s.

## Cause

Fences, briefs, appends, the steps of a takeover or a move, and votes each had a fixed time limit, and every retry needed new syncs. So for each limit there was a drive that was never heard.
Marking the node down is no way out where its answer is needed, as on three hosts or after a power cut.

## Fix

No limit on a wait for another node's drive is fixed any more.

- **Logs** (`log/slow_drives.rs`). A keeper times its drive. A node that finds it late asks for that time, and adds three times as much to every limit that depends on it. Only operations that have ended count, so a dead node or a hung drive is given up as soon as before.
- **Votes** (`Round::take_synced_step`). A step is repeated, with the same ballot and so with no new sync, while the voters that it lacks say that they are saving. Other voters leave it the floor meanwhile, and an operator's order outlives the wait.
- **Takeovers** outlive the request that began them (`gateway/disk/takeover.rs`). An open is four syncs in a row, so with syncs of 7 s every request gave up first, and the next began again.
- **Moves** count on a keeper that is marked down, if the old set has no quorum without it (`writer/copying.rs`). The swarm found a log that stayed stuck for that.

Both questions go by the probe lane. The swarm showed why: with small bounds, the calls that wait for the drive fill the control lane, and the node then seems silent.
A slow node that isn't needed is gone round, and `status` names it, as before. A request still fails after 25 s, as promised, so where a keeper with syncs of 7 s is needed only a later try opens the disk.
The swarm has since found two other ways in which a slow drive stops takeovers: bugs [185](185-takeovers-beside-a-slow-newcomer.md) and [186](186-slow-keeper-fills-its-lane.md).

## Cost

Two new messages, and a flag in votes: the protocol changes. A keeper reads the clock twice more for each sync. A keeper that has been slow, and then hangs, is waited for three of its syncs longer, where it is needed.

## Tests

`slow_keepers`, in the simulator: disks open after a power cut with syncs of 1.1, 3.8, 5 and 12 s, and on three hosts with up to 6 s; a host joins with a needed voter's syncs at 3, 5 and 12 s; a drain ends beside a slow keeper; a log moves off one that is out; and a later try opens a disk with syncs of 7 and 10 s.
The power cut with 5 s was an expected failure before, and three hosts with 7 s failed until takeovers outlived their callers.
The power cut was also run once with syncs of 3 to 20 s. At 28 s the slow node still didn't answer ten minutes after its start, which is about a hundred operations, and `status` said that it was waited for.
The swarm that is meant here had a fault that leaves a slow drive in place until every log has been taken over. That fault hasn't been merged yet. The original case had no script.

## Attack

A review took out each of the four parts in turn. Without the allowance five of the tests fail, and without repeated votes two. The later try fails if a takeover ends with its caller, and the move off a keeper that is out fails if it isn't counted on.
It read that a repeated step is the same value, and that votes are counted afresh for it. It paused a node whose takeover had outlived its caller while another opened the disk, and that guest came to no harm (`a_takeover_that_outlives_its_caller_harms_no_later_guest`).
A dead gateway's disk moved in at most 3.6 s beside slow or once frozen drives (`a_dead_gateways_disk_moves_within_five_seconds_beside_a_slow_drive`). The longer limit for appends had caused bug [247](247-lost-append-after-a-stall.md).
