# Bug 2117: a home's copies are behind just after health was ok

Status: fixed.

## How it showed

In the simulator's seeds 2007 and 3626, of 5,376. A check that began when health was `ok`, while guests went on writing, found three objects with two good copies. No read was wrong.

## Cause

In both seeds a new epoch came between the `ok` and the check's look at the disk. The judge, `check_copies` in the nemesis, holds that epoch's findings against the earlier `ok`. No home of these objects was behind at the `ok`, and their later changes went to three hosts too.

The tables give what was seen in the logs and at breakpoints, in simulated seconds.

### Seed 2007: the home was marked down

| Time | What was seen |
|--:|---|
| 22.74 | The objects' last write-back before the `ok` reaches n4. |
| 23.45 | The nemesis filters n4's calls. |
| 36.14 | The faults are undone. |
| 36.18 | Health is `ok`, in epoch 8. |
| 36.52 | Epoch 9 marks n4 down: "data doesn't get through". |
| 36.60 | Write-back stores the three objects' changes on three other nodes each. One of the objects is new. |
| 36.62 to 39.70 | The check looks four times for those very versions. n4 answers, but is still down. |

The patch wasn't slow: recovery sends nothing to a home that is down (`Duty::of`).

Inferred from the code: the verdict came from probes lost under the filter, and waited out the chair's `SETTLE` of 600 ms. To come back, n4 needs three answered probes, a second apart, on half its links.

### Seed 3626: the home was new, and fetched over a broken link

All through this seed, what n2 sends to n5 is lost.

| Time | What was seen |
|--:|---|
| 33.10 to 33.26 | Write-back stores the three objects on n2 and two other nodes each. n5 isn't among them. |
| 33.28 | Health is `ok`, in epoch 16. |
| 33.32 | The balancer gives n2 and n5 new weights, in epoch 17. n5 takes n2's place as a home. |
| 33.42 | n5 begins two fetches, one of them of `s0@430`. n2 exports, but no chunk arrives. n5 has two ways to n2 at once: the fetches go directly, and other calls by a relay. |
| 33.45 | Write-back stores the next change to `s0@430` on all three homes. n5 lacks what came before, so it "is behind". |
| to 35.98 | Other sources keep asking for fetches, but n5 begins none. |
| 35.98 | Both fetches give up. The next two go directly to n2 again, and get nothing. |
| 37.64 | The check gives up. No node has asked for the proof to drop a copy since the `ok`. |

The holder's thread has detours of its own: `holder_thread.rs` doesn't call `share_reachability`, as `thread_peers.rs` does. So it must find for itself the relay that n5 has had since 9.74.

Inferred from the code: its search began at 35.98, and would have ended at about 38.5. The two stalled fetches used up this seed's `long_calls` of 2, so the other sources were refused as busy.

### No recent change is at fault

Reading before a drop (ff6ce248) has no part: `have_reconciled` didn't run between the `ok` and the failure in either seed. Write-back, detours, probes, the chair's agenda, the balancer and the length of the check's wait are as they were at bc661c56.

Both seeds pass at 65094bf1, which has ff6ce248. That later commits only moved their timing is inferred. Nothing was run at bc661c56.

## Fix

The fault was the judge's. `check` is right to count only homes, and an `ok` speaks only of its own epoch.

The judge now passes over a copy that is behind or absent on a node which has become that object's home, or has been marked down, since the check began. Damage and silence count even there, and three hosts, homes or not, must have each change. Waiting for the next `ok` instead would let a new epoch's recovery hide a real gap.

Sharing the node's detours with the holder's thread wasn't built. It would only make such a move some seconds quicker.

## Tests

Both seeds fail with the old judge and pass with the new, on the same schedules. `only_the_lag_of_a_home_that_has_changed_since_the_ok_is_dropped` shows what still fails.
